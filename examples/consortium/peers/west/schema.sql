-- West grades with letters, and takes results only for the courses that it has recognised.

CREATE TABLE recognised (
  code TEXT PRIMARY KEY
);

-- What each letter is worth at north.
CREATE TABLE worth (
  letter TEXT PRIMARY KEY,
  grade  INTEGER NOT NULL
);

CREATE TABLE result (
  student INTEGER,
  course  TEXT REFERENCES recognised (code),
  letter  TEXT NOT NULL REFERENCES worth (letter),
  PRIMARY KEY (student, course)
);
