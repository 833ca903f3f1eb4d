CREATE TABLE guest (number text PRIMARY KEY, name text);
CREATE TABLE exam (guest text REFERENCES guest ON UPDATE CASCADE ON DELETE CASCADE, course text, grade integer, PRIMARY KEY (guest, course));
CREATE TABLE visit (guest text PRIMARY KEY REFERENCES guest ON DELETE CASCADE);
