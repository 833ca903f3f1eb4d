#!/usr/bin/env bash
# make-wrong.sh CHECKOUT FILE.zip: rows that 5f680421 has derived wrongly, and that no later edit would mend.
source "$(dirname "$0")/common.sh"

rm -r network/peers/* network/mappings/*
port=9110
for peer in north south west; do
    mkdir "network/peers/$peer"
    printf 'api = "127.0.0.1:%d"\nlink = "127.0.0.1:%d"\n' $((++port)) $((++port)) >"network/peers/$peer/peer.toml"
    echo "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER);" >"network/peers/$peer/schema.sql"
done
copy() { echo "mapping $1_$2: $1.exam(id: i, grade: g) -> $2.exam(id: i, grade: g)." >"network/mappings/$1.map"; }
copy north south
copy south west
crosswalk up --data data
trap '"$checkout/bin/crosswalk" down --data data' EXIT

# North's mapping is paused, put back and dropped. That brings its deleted exam back to south and west.
sql north "INSERT INTO exam VALUES (1, 5)"
sql south "INSERT INTO exam VALUES (2, 7)"
sql west "UPDATE exam SET grade = 8 WHERE id = 2"
rm network/mappings/north.map
crosswalk apply --keep-rows
copy north south
crosswalk apply
sql north "DELETE FROM exam"
rm network/mappings/north.map
crosswalk apply --drop-rows

# South's exam gets a new key and is then deleted. Today both ends are sent in another form.
sql south "INSERT INTO exam VALUES (3, 1)"
sql south "UPDATE exam SET id = 4 WHERE id = 3"
sql south "DELETE FROM exam WHERE id = 4"
crosswalk sql west "SELECT * FROM exam"

"$checkout/bin/crosswalk" down --data data
pack
