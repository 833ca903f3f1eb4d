-- An examiner's laptop, with north's grades in law.

CREATE TABLE grade (
  student INTEGER,
  course  TEXT,
  grade   INTEGER CHECK (grade >= 1 AND grade <= 10),
  PRIMARY KEY (student, course)
);
