-- Each campus has ids of its own for these two.
CREATE TABLE student (id serial PRIMARY KEY, number text NOT NULL UNIQUE, name text NOT NULL, by_north text, by_south text, weight numeric);
CREATE TABLE exam (id serial PRIMARY KEY, student integer NOT NULL REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE,
  term integer NOT NULL, name text, by_north text, by_south text, weight numeric, UNIQUE (student, term));

CREATE TABLE guest (number text PRIMARY KEY, name text, by_north text, by_south text, weight numeric);
CREATE TABLE visit (guest text REFERENCES guest ON UPDATE CASCADE ON DELETE CASCADE,
  term integer, name text, by_north text, by_south text, weight numeric, PRIMARY KEY (guest, term));

CREATE TABLE course (id integer PRIMARY KEY, code text NOT NULL UNIQUE, title text NOT NULL, needs integer REFERENCES course);
CREATE TABLE sitting (id integer PRIMARY KEY, course text REFERENCES course (code) ON UPDATE CASCADE, seats integer, note text, passed boolean,
  entered timestamp NOT NULL DEFAULT now());
