CREATE TABLE exam (student INTEGER, course TEXT, remark TEXT, grade INTEGER, PRIMARY KEY (student, course));
CREATE TABLE room (code TEXT PRIMARY KEY, keeper TEXT);
