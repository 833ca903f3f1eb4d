CREATE TABLE student (
  id      INTEGER PRIMARY KEY,
  name    TEXT NOT NULL,
  faculty TEXT,
  active  BOOLEAN,
  born    DATE
);
CREATE INDEX student_by_name ON student (name);

CREATE TABLE exam (
  student INTEGER REFERENCES student (id),
  course  VARCHAR(8),
  grade   DECIMAL(4,2),
  sat     TIMESTAMP,
  PRIMARY KEY (course, student)
);

CREATE TABLE account (
  number DECIMAL(30,0) PRIMARY KEY,
  amount DECIMAL(38,8),
  rate   REAL
);
