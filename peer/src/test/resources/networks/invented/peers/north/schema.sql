CREATE TABLE exam (student INTEGER, course TEXT, grade INTEGER, PRIMARY KEY (student, course));
CREATE TABLE thesis (id INTEGER PRIMARY KEY, course TEXT);
