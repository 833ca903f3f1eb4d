CREATE TABLE student (
  id INTEGER PRIMARY KEY,
  diagnosis TEXT,
  name TEXT NOT NULL,
  faculty TEXT,
  CHECK (name <> diagnosis)
);
CREATE TABLE exam (
  student INTEGER REFERENCES student ON DELETE CASCADE ON UPDATE CASCADE,
  course TEXT,
  remark TEXT,
  grade INTEGER CHECK (grade <= 10),
  PRIMARY KEY (student, course)
);
CREATE TABLE fee (id SERIAL PRIMARY KEY, student INTEGER REFERENCES student, purpose TEXT);
CREATE TABLE room (id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE, keeper TEXT);
CREATE TABLE booking (room INTEGER REFERENCES room, day TEXT, PRIMARY KEY (room, day));
