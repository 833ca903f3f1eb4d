CREATE TABLE course (id INTEGER, year INTEGER, code TEXT UNIQUE, PRIMARY KEY (year, id));
CREATE TABLE thesis (id INTEGER PRIMARY KEY, course INTEGER, year INTEGER, FOREIGN KEY (year, course) REFERENCES course (year, id));
