CREATE TABLE person (id INTEGER PRIMARY KEY, number TEXT NOT NULL UNIQUE, name TEXT NOT NULL);
CREATE TABLE scale (letter TEXT PRIMARY KEY, grade INTEGER);
CREATE TABLE result (person INTEGER REFERENCES person, term TEXT, course TEXT, n INTEGER, letter TEXT REFERENCES scale, PRIMARY KEY (person, term, course, n));
