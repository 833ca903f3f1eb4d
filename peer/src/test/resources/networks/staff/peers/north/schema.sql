CREATE TABLE student (id SERIAL PRIMARY KEY, number TEXT UNIQUE, name TEXT NOT NULL, mentor INTEGER REFERENCES student);
CREATE TABLE course (id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE, title TEXT);
CREATE TABLE exam (
  id SERIAL PRIMARY KEY,
  student_id INTEGER NOT NULL REFERENCES student CHECK (student_id > 0),
  course_id INTEGER NOT NULL REFERENCES course,
  grade INTEGER,
  UNIQUE (student_id, course_id)
);
