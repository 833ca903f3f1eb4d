-- The faculty is on each exam, and courses have surrogate ids.
CREATE TABLE student (id INTEGER PRIMARY KEY, name TEXT NOT NULL);
CREATE TABLE course (id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE);
CREATE TABLE exam (
  student INTEGER REFERENCES student,
  course INTEGER REFERENCES course,
  mark INTEGER,
  faculty TEXT,
  PRIMARY KEY (student, course)
);
