#!/usr/bin/env bash
# make-numbers.sh CHECKOUT FILE.zip: rows that 518cc288 has derived wrongly from a new number and from new codes.
source "$(dirname "$0")/common.sh"

rm -r network/peers/* network/mappings/*
port=9130
peer() {
    mkdir "network/peers/$1"
    printf 'api = "127.0.0.1:%d"\nlink = "127.0.0.1:%d"\n' $((++port)) $((++port)) >"network/peers/$1/peer.toml"
    cat >"network/peers/$1/schema.sql"
}
peer north <<'SQL'
CREATE TABLE student (id INTEGER PRIMARY KEY, number TEXT NOT NULL UNIQUE, name TEXT);
CREATE TABLE course (id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE, title TEXT);
CREATE TABLE registration (id INTEGER PRIMARY KEY, student INTEGER NOT NULL REFERENCES student, course INTEGER NOT NULL REFERENCES course,
  term TEXT NOT NULL, UNIQUE (student, course, term));
CREATE TABLE grade (registration INTEGER REFERENCES registration, attempt INTEGER, points INTEGER, PRIMARY KEY (registration, attempt));
SQL
peer south <<'SQL'
CREATE TABLE student (id INTEGER PRIMARY KEY, number TEXT NOT NULL UNIQUE, name TEXT);
CREATE TABLE course (id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE, title TEXT);
CREATE TABLE term (id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE);
CREATE TABLE section (id INTEGER PRIMARY KEY, course INTEGER NOT NULL REFERENCES course, term INTEGER NOT NULL REFERENCES term, UNIQUE (course, term));
CREATE TABLE exam (id INTEGER PRIMARY KEY, student INTEGER NOT NULL REFERENCES student, section INTEGER NOT NULL REFERENCES section,
  attempt INTEGER NOT NULL, points INTEGER, UNIQUE (student, section, attempt));
SQL
peer flat <<<"CREATE TABLE record (number TEXT, course TEXT, term TEXT, attempt INTEGER, title TEXT, PRIMARY KEY (number, course, term, attempt));"
peer west <<<"CREATE TABLE course (code TEXT PRIMARY KEY, title TEXT, room TEXT);"

north="north.student(id: s, number: n), north.course(id: c, code: k, title: t), north.registration(id: r, student: s, course: c, term: m),
  north.grade(registration: r, attempt: a, points: p)"
south="south.student(id: s2, number: n), south.course(id: c2, code: k, title: t), south.term(id: m2, code: m), south.section(id: o, course: c2, term: m2),
  south.exam(id: e, student: s2, section: o, attempt: a, points: p)"
cat >network/mappings/all.map <<MAP
mapping students: north.student(number: n, name: a) -> south.student(id: s, number: n, name: a).
mapping students_back: south.student(number: n, name: a) -> north.student(id: s, number: n, name: a).
mapping exams: $north -> $south.
mapping exams_back: $south -> $north.
mapping records: $north -> flat.record(number: n, course: k, term: m, attempt: a, title: t).
mapping courses: flat.record(course: k, title: t) -> west.course(code: k, title: t).
MAP
crosswalk up --data data
trap '"$checkout/bin/crosswalk" down --data data' EXIT

sql north "INSERT INTO student VALUES (1, 'R1', 'Ada'), (2, 'R2', 'Bo'); INSERT INTO course VALUES (1, 'LAW', 'Law'), (2, 'ART', 'Art');
  INSERT INTO registration VALUES (1, 1, 1, '26F'), (2, 2, 2, '27S'); INSERT INTO grade VALUES (1, 1, 75), (2, 1, 60)"
sql west "UPDATE course SET room = 'B2' WHERE code = 'ART'"

# The new number and the new code take all exams from the other peers, and north holds both.
crosswalk sql north "UPDATE student SET number = 'R1x' WHERE id = 1"
crosswalk sql north "UPDATE course SET code = 'ART1' WHERE id = 2"
sleep 10
for peer in north south flat west; do
    for table in $(sed -n 's/^CREATE TABLE \([a-z]*\).*/\1/p' "network/peers/$peer/schema.sql"); do
        crosswalk sql "$peer" "SELECT * FROM $table"
    done
done

"$checkout/bin/crosswalk" down --data data
pack
