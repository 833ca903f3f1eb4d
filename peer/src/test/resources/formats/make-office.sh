#!/usr/bin/env bash
# make-office.sh CHECKOUT FILE.zip: north's students, whom an office can renumber, and whom south only reads.
source "$(dirname "$0")/common.sh"

rm -r network/peers/* network/mappings/*
port=9160
for peer in north south office; do
    mkdir "network/peers/$peer"
    printf 'api = "127.0.0.1:%s"\nlink = "127.0.0.1:%s"\n' $((++port)) $((++port)) >"network/peers/$peer/peer.toml"
    cat >"network/peers/$peer/schema.sql" <<SQL
CREATE TABLE student (no TEXT PRIMARY KEY, name TEXT);
CREATE TABLE exam (student TEXT REFERENCES student ON UPDATE CASCADE, course TEXT, grade INTEGER, PRIMARY KEY (student, course));
SQL
done
cat >network/mappings/all.map <<MAP
mapping to_office: north.student(no: n, name: m) -> office.student(no: n, name: m).
mapping from_office: office.student(no: n, name: m) -> north.student(no: n, name: m).
mapping students: north.student(no: n, name: m) -> south.student(no: n, name: m).
mapping exams: north.exam(student: n, course: c, grade: g) -> south.exam(student: n, course: c, grade: g).
MAP
crosswalk up --data data
trap '"$checkout/bin/crosswalk" down --data data' EXIT

sql north "INSERT INTO student VALUES ('S1', 'Ada')"
sql north "INSERT INTO exam VALUES ('S1', 'LAW', 5), ('S1', 'ART', 6)"
"$checkout/bin/crosswalk" down --data data
pack
