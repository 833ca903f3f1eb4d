-- South keeps the faculty on each exam, gives its courses numbers of its own, and marks from 0 to 100.

CREATE TABLE student (
  id   INTEGER PRIMARY KEY,
  name TEXT NOT NULL
);

CREATE TABLE course (
  id   INTEGER PRIMARY KEY,
  code TEXT NOT NULL UNIQUE
);

CREATE TABLE exam (
  student INTEGER REFERENCES student (id),
  course  INTEGER REFERENCES course (id),
  mark    INTEGER CHECK (mark >= 0 AND mark <= 100),
  faculty TEXT,
  PRIMARY KEY (student, course)
);

-- The letter that west gives for each range of marks.
CREATE TABLE scale (
  letter TEXT PRIMARY KEY,
  low    INTEGER NOT NULL,
  high   INTEGER NOT NULL
);
