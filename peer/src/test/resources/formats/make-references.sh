#!/usr/bin/env bash
# make-references.sh CHECKOUT FILE.zip: exams that a laptop and a host have entered, whose log does not say for which student.
source "$(dirname "$0")/common.sh"

# North and its laptop go by numbers. South and west have ids of their own.
rm -r network/peers/* network/mappings/*
port=9140
for peer in north south west laptop; do
    mkdir "network/peers/$peer"
    echo "api = \"127.0.0.1:$((++port))\"" >"network/peers/$peer/peer.toml"
    [[ $peer == laptop ]] || echo "link = \"127.0.0.1:$((++port))\"" >>"network/peers/$peer/peer.toml"
done
tee network/peers/{north,laptop}/schema.sql <<SQL
CREATE TABLE student (no TEXT PRIMARY KEY, name TEXT);
CREATE TABLE exam (student TEXT REFERENCES student ON UPDATE CASCADE, course TEXT, grade INTEGER, PRIMARY KEY (student, course));
SQL
tee network/peers/{south,west}/schema.sql <<SQL
CREATE TABLE student (id INTEGER PRIMARY KEY, no TEXT NOT NULL UNIQUE, name TEXT);
CREATE TABLE exam (id INTEGER PRIMARY KEY, student INTEGER NOT NULL REFERENCES student, course TEXT NOT NULL, grade INTEGER,
  UNIQUE (student, course));
SQL
atoms() {
    if [[ $1 == north || $1 == laptop ]]; then
        student="$1.student(no: n, name: m)" exam="$1.exam(student: n, course: c, grade: g)"
    else
        student="$1.student(id: $2, no: n, name: m)"
        exam="$1.student(id: $2, no: n), $1.exam(id: e$2, student: $2, course: c, grade: g)"
    fi
}
for road in "laptop north" "north south" "south west" "west south" "south north" "north laptop"; do
    read -r from to <<<"$road"
    atoms "$from" s
    students=$student exams=$exam
    atoms "$to" p
    echo "mapping students_${from}_$to: $students -> $student."
    echo "mapping exams_${from}_$to: $exams -> $exam."
done >network/mappings/all.map
crosswalk up --data data
trap '"$checkout/bin/crosswalk" down --data data' EXIT

sql south "INSERT INTO student VALUES (1, 'S1', 'Ada')"
sql laptop "INSERT INTO exam VALUES ('S1', 'LAW', 5)"
sql west "INSERT INTO exam SELECT 1, id, 'ART', 6 FROM student"
stop
pack
