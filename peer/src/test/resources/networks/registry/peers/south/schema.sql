CREATE TABLE visitor (
  id   INTEGER PRIMARY KEY,
  name TEXT NOT NULL CHECK (name <> 'Nobody'),
  room TEXT NOT NULL
);

CREATE TABLE seat (
  desk    TEXT,
  visitor INTEGER,
  PRIMARY KEY (desk, visitor)
);
