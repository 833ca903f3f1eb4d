CREATE TABLE guest (id integer PRIMARY KEY, name text, locker integer UNIQUE);
CREATE TABLE loan (id integer PRIMARY KEY, guest integer NOT NULL UNIQUE REFERENCES guest);
