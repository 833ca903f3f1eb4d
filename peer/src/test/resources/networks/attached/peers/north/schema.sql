CREATE TABLE student (id serial PRIMARY KEY, number text NOT NULL UNIQUE, name text NOT NULL);
CREATE TABLE exam (id serial PRIMARY KEY, student integer NOT NULL REFERENCES student, course text NOT NULL, grade integer, UNIQUE (student, course));
CREATE TABLE guest (id integer PRIMARY KEY, name text, locker integer UNIQUE, credits integer);
CREATE TABLE loan (id integer PRIMARY KEY, guest integer NOT NULL REFERENCES guest);
