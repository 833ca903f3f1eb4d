CREATE TABLE result (student INTEGER, code TEXT, grade INTEGER, PRIMARY KEY (student, code));
CREATE TABLE notice (id INTEGER PRIMARY KEY, body TEXT);
