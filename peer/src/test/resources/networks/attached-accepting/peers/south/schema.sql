CREATE TABLE guest (id serial PRIMARY KEY, number text NOT NULL UNIQUE, name text);
