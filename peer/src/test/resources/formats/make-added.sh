#!/usr/bin/env bash
# make-added.sh CHECKOUT FILE.zip: a mapping that was added after a student had been deleted, and another's name corrected.
source "$(dirname "$0")/common.sh"

start
sql north "INSERT INTO student VALUES (1, 'Misspelt', 'Art'), (2, 'Expelled', 'Art'), (3, 'Cy', 'Art')"
sql north "UPDATE student SET name = 'Ada' WHERE id = 1"
sql north "DELETE FROM student WHERE id = 2"
echo "CREATE TABLE guest (id INTEGER PRIMARY KEY, name TEXT);" >>network/peers/west/schema.sql
echo "mapping guests: north.student(id: s, name: n) -> west.guest(id: s, name: n)." >network/mappings/guests.map
crosswalk apply
crosswalk wait
sql west "UPDATE guest SET name = 'Cyril' WHERE id = 3"
stop
pack
