#!/usr/bin/env bash
# make-hidden.sh CHECKOUT FILE.zip: values that north has stored, and that it does not show or cannot compute again.
source "$(dirname "$0")/common.sh"

rm -r network/peers/* network/mappings/*
port=9100
for peer in north south west laptop; do
    mkdir "network/peers/$peer"
    echo "api = \"127.0.0.1:$((++port))\"" >"network/peers/$peer/peer.toml"
    [[ $peer == laptop ]] || echo "link = \"127.0.0.1:$((++port))\"" >>"network/peers/$peer/peer.toml"
    cat >"network/peers/$peer/schema.sql" <<SQL
CREATE TABLE student (id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE exam (id INTEGER PRIMARY KEY, student INTEGER REFERENCES student, grade INTEGER);
CREATE TABLE thesis (id INTEGER PRIMARY KEY, grade INTEGER);
SQL
done
sed -i '/TABLE exam/s/grade INTEGER/& CHECK (grade <= 10)/' network/peers/north/schema.sql
cat >network/mappings/all.map <<MAP
mapping students_up: laptop.student(id: i, name: n) -> north.student(id: i, name: n).
mapping exams_up: laptop.exam(id: i, student: s, grade: g) -> north.exam(id: i, student: s, grade: g).
mapping students_on: north.student(id: i, name: n) -> south.student(id: i, name: n).
mapping exams_on: north.exam(id: i, student: s, grade: g) -> south.exam(id: i, student: s, grade: g).
mapping out: north.thesis(id: i, grade: g), i > 0 -> west.thesis(id: i, grade: g).
mapping back: west.thesis(id: i, grade: g) -> north.thesis(id: i, grade: g).
MAP
crosswalk up --data data
trap '"$checkout/bin/crosswalk" down --data data' EXIT

# North holds a sheet and a regrade, corrects one of the laptop's exams, and deletes another.
sql laptop "BEGIN; INSERT INTO student VALUES (1, 'Ada'); INSERT INTO exam VALUES (1, 1, 7), (2, 1, 11); COMMIT"
sql laptop "BEGIN; INSERT INTO student VALUES (2, 'Bo'); INSERT INTO exam VALUES (3, 2, 7), (4, 2, 7), (5, 2, 7); COMMIT"
sql laptop "UPDATE exam SET grade = 12 WHERE id = 3"
commit north regrade '{"edits": [{"op": "update", "table": "exam", "key": {"id": 4}, "set": {"grade": 2}}]}'
commit north delete '{"edits": [{"op": "delete", "table": "exam", "key": {"id": 5}}]}'

# South holds the delete of one student, and not that of another.
sql laptop "INSERT INTO student VALUES (3, 'Cy'), (4, 'Di')"
sql south "INSERT INTO exam VALUES (6, 3, 8)"
sql laptop "DELETE FROM student WHERE id = 3"
sql laptop "DELETE FROM student WHERE id = 4"

# West corrects two theses, and then keeps only the second.
sql north "INSERT INTO thesis VALUES (1, 4), (2, 4)"
sql west "UPDATE thesis SET grade = 9 WHERE id = 1"
commit west appeal '{"edits": [{"op": "update", "table": "thesis", "key": {"id": 2}, "set": {"grade": 9}}]}'
sed -i 's/i > 0/i > 1/' network/mappings/all.map
crosswalk apply
crosswalk wait

note before
crosswalk offline laptop
stop
rm -r data/*/tables
pack
