CREATE TABLE exam (student INTEGER, course TEXT, remark TEXT, grade INTEGER, PRIMARY KEY (student, course));
