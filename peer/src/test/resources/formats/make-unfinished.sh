#!/usr/bin/env bash
# make-unfinished.sh CHECKOUT FILE.zip: a network that is killed amid its work. It has queues for absent peers, waves that are stuck
# or not yet sealed, holds, placeholders, long histories and deposits. The folder after/ has the tables and holds that this release
# reached from there, and later/ those after the edits of later.sql.
source "$(dirname "$0")/common.sh"

students() { echo "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300) SELECT $1 FROM n"; }

start
sql north "INSERT INTO student $(students "i, 'Student ' || i, 'Law'")"
sql north "INSERT INTO enrolment SELECT id, 'south' FROM student WHERE id <> 7"
sql north "INSERT INTO exam SELECT id, 'ART1', 1 + id % 10 FROM student"
sql north "$(printf "INSERT INTO exam VALUES (%s, 'LAW1', 5);" $(seq 30))"
sql north "$(printf "UPDATE exam SET grade = %s WHERE student = 1;" $(seq 10) $(seq 10))"
sql south "INSERT INTO course VALUES (501, 'LAW1')"
sql north "INSERT INTO exam VALUES (1, 'BIO1', 8), (2, 'BIO1', 4)"

# The laptop's edits will be older than those that follow.
crosswalk offline laptop
sql laptop "UPDATE grade SET grade = 2 WHERE student <= 3"
sql laptop "INSERT INTO grade VALUES (4, 'LAW2', 3)"

# West is away: south queues for it, and the waves are sealed with notices.
kill -9 "$(cat data/west.pid)"
crosswalk sql north "UPDATE exam SET grade = 9 WHERE student <= 20"
crosswalk sql north "DELETE FROM enrolment WHERE student = 5"
crosswalk sql north "INSERT INTO enrolment VALUES (7, 'south')"
crosswalk sql south "BEGIN; UPDATE scale SET high = 54 WHERE letter = 'C'; UPDATE scale SET low = 55 WHERE letter = 'B'; COMMIT"
crosswalk sql south "UPDATE student SET name = 'Ada' WHERE id = 1"
crosswalk sql south "INSERT INTO exam VALUES (40, 501, 90, 'Art')"
sleep 15
crosswalk backup south south.zip

# South takes nothing in, so north's last waves stay open.
kill -STOP "$(cat data/south.pid)"
crosswalk sql north "UPDATE student SET faculty = 'Art'; DELETE FROM exam WHERE student = 6; INSERT INTO exam VALUES (8, 'MUS1', 6)"
kill -9 "$(cat data/north.pid)" "$(cat data/south.pid)"
stop
# The secrets go back with the data, since they tell an old copy of it.
mkdir kept
cp -a data network kept

cat >later.sql <<'SQL'
south INSERT INTO course VALUES (502, 'ART1')
west INSERT INTO recognised VALUES ('BIO1')
north DELETE FROM exam WHERE course = 'LAW1' AND student < 25
north DELETE FROM enrolment WHERE student > 200
SQL
crosswalk up --data data
crosswalk online laptop
crosswalk wait
note after
while read -r peer statement; do sql "$peer" "$statement" </dev/null; done <later.sql
note later
stop
rm -r data network
mv kept/* .
rmdir kept
pack
