CREATE TABLE detail (student INTEGER, kind TEXT, text TEXT, PRIMARY KEY (student, kind));
CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER);
