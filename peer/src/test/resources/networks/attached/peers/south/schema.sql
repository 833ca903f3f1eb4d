CREATE TABLE person (id serial PRIMARY KEY, code text NOT NULL UNIQUE, full_name text NOT NULL);
CREATE TABLE result (id serial PRIMARY KEY, person integer NOT NULL REFERENCES person, subject text NOT NULL, mark integer, UNIQUE (person, subject));
CREATE TABLE guest (id integer PRIMARY KEY, name text, locker integer, credits integer, note text);
CREATE TABLE loan (id integer PRIMARY KEY, guest integer);
