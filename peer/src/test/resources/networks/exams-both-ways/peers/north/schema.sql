CREATE TABLE exam (student INTEGER, course TEXT, remark TEXT, grade INTEGER, PRIMARY KEY (student, course));
CREATE TABLE student (id INTEGER PRIMARY KEY, diagnosis TEXT, name TEXT, faculty TEXT);
