#!/usr/bin/env bash
# make.sh CHECKOUT FILE.zip: values of every type, ids, secrets and backups.
source "$(dirname "$0")/common.sh"

cat >>network/peers/north/schema.sql <<'SQL'
CREATE TABLE sample (
  id INTEGER PRIMARY KEY, weight REAL, fee DECIMAL(30,4), note TEXT, paid BOOLEAN, day DATE, entered TIMESTAMP);
SQL
start
sql north "INSERT INTO sample VALUES
    (-9223372036854775807, 0.1, 12345678901234567890.1234, 'Žofia 学', TRUE, '2024-02-29', '2026-06-30T14:05:00.123456'),
    (2, NULL, -0.5, '', FALSE, NULL, NULL)"
sql north "BEGIN; INSERT INTO student VALUES (1, 'Ada', 'Law'), (2, 'Bo', 'Law'), (3, 'Cy', 'Law');
    INSERT INTO enrolment VALUES (1, 'south'), (2, 'south'), (3, 'south'); COMMIT"
commit north sheet-17 '{"id": "sheet-17", "edits": [
  {"op": "insert", "table": "exam", "row": {"student": 1, "course": "LAW1", "grade": 7}},
  {"op": "insert", "table": "exam", "row": {"student": 2, "course": "LAW1", "grade": 6}},
  {"op": "insert", "table": "exam", "row": {"student": 2, "course": "ART1", "grade": 9}},
  {"op": "insert", "table": "exam", "row": {"student": 3, "course": "ART1", "grade": 4}}]}'
# LAW1 gets a real id at south, and ART1 keeps its placeholder. West holds the exam in a course that it does not recognise.
sql south "INSERT INTO course VALUES (501, 'LAW1')"
sql north "INSERT INTO exam VALUES (1, 'BIO1', 8)"
# Overrides: an update and a delete of derived rows.
sql south "UPDATE student SET name = 'Ada L.' WHERE id = 1"
sql west "DELETE FROM result WHERE student = 3"
crosswalk backup north north.zip
sql north "INSERT INTO student VALUES (4, 'Di', 'Art')"

crosswalk offline laptop
sql laptop "UPDATE grade SET grade = 10 WHERE student = 2 AND course = 'LAW1'"
commit laptop train-1 '{"id": "train-1", "edits": [
  {"op": "insert", "table": "grade", "row": {"student": 3, "course": "LAW1", "grade": 5}}]}'
crosswalk backup laptop laptop.zip
sql laptop "INSERT INTO grade VALUES (4, 'LAW2', 3)"
crosswalk sql south "SELECT id FROM course WHERE code = 'ART1'" --format json >placeholder.json

stop
pack
