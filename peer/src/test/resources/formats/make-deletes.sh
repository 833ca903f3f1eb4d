#!/usr/bin/env bash
# make-deletes.sh CHECKOUT FILE.zip: a delete that north has accepted, and that came through a filter.
source "$(dirname "$0")/common.sh"

sed -i 's/^     laptop.grade(student: s, course: code, grade: g)$/&, g <= 10/' network/mappings/laptop.map
start
sql north "BEGIN; INSERT INTO student VALUES (1, 'Ada', 'Law'); INSERT INTO enrolment VALUES (1, 'south');
    INSERT INTO exam VALUES (1, 'LAW1', 7), (1, 'ART1', 9); COMMIT"
sql laptop "DELETE FROM grade"
crosswalk sql north "SELECT * FROM exam"
stop
pack
