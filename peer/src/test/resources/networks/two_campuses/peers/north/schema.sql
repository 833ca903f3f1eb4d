-- The faculty is on the student.
CREATE TABLE student (id INTEGER PRIMARY KEY, name VARCHAR(40) NOT NULL, faculty TEXT DEFAULT 'Économie');
CREATE TABLE exam (
  student INTEGER NOT NULL REFERENCES student ON DELETE CASCADE,
  course TEXT NOT NULL,
  grade DECIMAL(3,1) CHECK (grade BETWEEN 0 AND 10),
  PRIMARY KEY (student, course)
);
CREATE TABLE enrolment (student INTEGER REFERENCES student (id), campus TEXT, PRIMARY KEY (student, campus));
