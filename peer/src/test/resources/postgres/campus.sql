-- A campus's database, with one of each thing that pg_dump writes.
CREATE SCHEMA registry;
CREATE SCHEMA archive;
CREATE EXTENSION citext;
CREATE EXTENSION btree_gist;
CREATE TYPE registry.standing AS ENUM ('enrolled', 'on leave', 'dean''s list');
CREATE TYPE registry.address AS (street text, town text);
CREATE DOMAIN registry.grade AS numeric(3,1) DEFAULT 1 CHECK (VALUE >= 1) CHECK (VALUE <= 10);
CREATE DOMAIN registry.pass AS registry.grade NOT NULL CHECK (VALUE >= 5.5);
CREATE DOMAIN registry.postcode AS text CHECK (VALUE ~ '^[0-9]{4}$');
CREATE SEQUENCE registry.receipts;

CREATE FUNCTION registry.next_code() RETURNS text LANGUAGE plpgsql AS $body$
BEGIN
  -- It's a trap; as is this:
  CREATE TABLE IF NOT EXISTS scratch (n int); RETURN $$;$$;
END $body$;
CREATE FUNCTION registry.touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE FUNCTION registry.half(n int) RETURNS int LANGUAGE sql BEGIN ATOMIC SELECT 1; SELECT CASE WHEN n > 0 THEN n / 2 END; END;

CREATE TABLE registry.student (
  id       serial PRIMARY KEY,
  token    uuid NOT NULL DEFAULT gen_random_uuid() UNIQUE,
  name     varchar(40) COLLATE "C" NOT NULL CHECK (char_length(btrim(name)) > 0),
  email    citext,
  standing registry.standing NOT NULL DEFAULT 'enrolled',
  kind     varchar(10) DEFAULT 'day' CHECK (kind IN ('day', 'evening')),
  level    smallint DEFAULT -1 CHECK (level NOT IN (0, 13)),
  code     text DEFAULT registry.next_code() CHECK (code NOT LIKE 'x%'),
  postcode registry.postcode,
  home     registry.address,
  tags     text[] DEFAULT '{}',
  marks    integer[] DEFAULT ARRAY[1, 2] CHECK (marks[1] > 0),
  extra    jsonb DEFAULT '{"a": 1}' CHECK (extra ? 'a'),
  photo    bytea,
  arrives  time DEFAULT '08:30',
  stay     interval day to second(0),
  flags    bit varying(5),
  fee      money,
  "check"  "char",
  entered  timestamptz(3) NOT NULL DEFAULT now(),
  since    date DEFAULT CURRENT_DATE CHECK (since <= CURRENT_DATE),
  seen     timestamp DEFAULT timezone('utc', now()),
  expires  timestamp DEFAULT now() + interval '1 year',
  until    date DEFAULT 'infinity',
  initial  text GENERATED ALWAYS AS (left(name, 1)) STORED,
  mentor   integer REFERENCES registry.student ON DELETE SET NULL
) WITH (fillfactor = 80);
CREATE UNIQUE INDEX student_email ON registry.student (lower(email));
CREATE UNIQUE INDEX student_code ON registry.student (code text_pattern_ops DESC NULLS LAST) INCLUDE (name) WHERE code IS NOT NULL;
CREATE UNIQUE INDEX one_dean ON registry.student (level) WHERE standing = 'dean''s list';
CREATE INDEX student_extra ON registry.student USING gin (extra);
CREATE INDEX student_name ON registry.student (name);
CREATE TRIGGER touch BEFORE UPDATE ON registry.student FOR EACH ROW EXECUTE FUNCTION registry.touch();
ALTER TABLE registry.student ENABLE ROW LEVEL SECURITY, REPLICA IDENTITY FULL, ALTER name SET STATISTICS 500, ALTER photo SET STORAGE EXTERNAL, CLUSTER ON student_name;
CREATE POLICY own ON registry.student USING (name = current_user);
COMMENT ON TABLE registry.student IS E'Who studies here; it''s \\ all';

CREATE TABLE registry."Course" (
  id    bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  "Code" char(4) NOT NULL,
  room  text,
  hours tsrange,
  UNIQUE ("Code") DEFERRABLE INITIALLY DEFERRED,
  UNIQUE NULLS NOT DISTINCT (room),
  EXCLUDE USING gist (room WITH =, hours WITH &&)
);

CREATE TABLE registry.exam (
  student integer REFERENCES registry.student MATCH FULL ON DELETE CASCADE,
  course  bigint REFERENCES registry."Course",
  year    integer,
  grade   registry.grade,
  resit   registry.pass DEFAULT 6,
  receipt numeric DEFAULT nextval('registry.receipts'),
  PRIMARY KEY (student, course, year)
) PARTITION BY RANGE (year);
CREATE TABLE registry.exam_old PARTITION OF registry.exam FOR VALUES FROM (MINVALUE) TO (2020);
CREATE TABLE registry.exam_new PARTITION OF registry.exam DEFAULT;
CREATE INDEX ON registry.exam (year);
ALTER TABLE registry.exam ADD CHECK (year > 1900) NOT VALID;

CREATE TABLE registry.login (at timestamp, name text UNIQUE);
CREATE TABLE registry.note (id int PRIMARY KEY, author text REFERENCES registry.login (name), student bigint);
CREATE UNLOGGED TABLE registry.memo (urgent boolean DEFAULT false, PRIMARY KEY (id), FOREIGN KEY (student) REFERENCES registry.student) INHERITS (registry.note);
CREATE TABLE archive.student (id int PRIMARY KEY, name text);
CREATE TABLE archive.diploma (student int PRIMARY KEY REFERENCES archive.student);

CREATE VIEW registry.enrolled AS SELECT id, name FROM registry.student WHERE standing = 'enrolled';
ALTER VIEW registry.enrolled ALTER name SET DEFAULT 'nobody';
CREATE MATERIALIZED VIEW registry.totals AS SELECT student, count(*) FROM registry.exam GROUP BY 1;
CREATE UNIQUE INDEX ON registry.totals (student);
CREATE RULE keep AS ON DELETE TO archive.diploma DO INSTEAD (NOTIFY one; NOTIFY two);
GRANT CREATE ON SCHEMA registry TO PUBLIC;
GRANT SELECT ON registry.student TO PUBLIC;
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC;
ALTER DOMAIN registry.grade ADD CHECK (VALUE <> 7.7) NOT VALID;
ALTER TABLE registry.note ADD CHECK (id > 0) NOT VALID;
