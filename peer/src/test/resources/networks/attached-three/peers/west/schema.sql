CREATE TABLE guest (id integer PRIMARY KEY, name text, locker integer UNIQUE);
