CREATE TABLE student (
  id     INTEGER PRIMARY KEY,
  name   VARCHAR(20) NOT NULL,
  email  TEXT UNIQUE,
  born   DATE,
  active BOOLEAN,
  fee    DECIMAL(5,2),
  mentor INTEGER REFERENCES student ON DELETE SET NULL ON UPDATE SET NULL
);

CREATE TABLE course (id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE);

CREATE TABLE exam (
  student INTEGER REFERENCES student ON DELETE CASCADE,
  course  INTEGER REFERENCES course,
  grade   INTEGER CHECK (grade <= 10),
  PRIMARY KEY (student, course)
);

CREATE TABLE appeal (
  number  SERIAL PRIMARY KEY,
  receipt UUID DEFAULT gen_random_uuid(),
  student INTEGER,
  course  INTEGER,
  FOREIGN KEY (student, course) REFERENCES exam ON DELETE CASCADE
);

CREATE TABLE memo (id INTEGER PRIMARY KEY, body TEXT DEFAULT 'none', at TIMESTAMP);

CREATE TABLE notice (id INTEGER PRIMARY KEY, body TEXT);
