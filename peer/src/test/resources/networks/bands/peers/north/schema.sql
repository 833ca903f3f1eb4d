CREATE TABLE exam (id INTEGER, day DATE, grade INTEGER, PRIMARY KEY (id, day));
