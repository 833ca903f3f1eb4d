-- North keeps the faculty on the student, knows a course by its code, and grades from 1 to 10.

CREATE TABLE student (
  id      INTEGER PRIMARY KEY,
  name    TEXT NOT NULL,
  faculty TEXT NOT NULL
);

-- The other campuses at which a student studies.
CREATE TABLE enrolment (
  student INTEGER REFERENCES student (id) ON DELETE CASCADE,
  campus  TEXT,
  PRIMARY KEY (student, campus)
);

CREATE TABLE exam (
  student INTEGER REFERENCES student (id),
  course  TEXT,
  grade   INTEGER CHECK (grade >= 1 AND grade <= 10),
  PRIMARY KEY (student, course)
);
