CREATE TABLE exam (id INTEGER, day DATE, grade INTEGER, PRIMARY KEY (id, day));
CREATE TABLE score (code TEXT PRIMARY KEY, points INTEGER);
CREATE TABLE paper (code TEXT, nr INTEGER, points INTEGER, PRIMARY KEY (code, nr));
