#!/usr/bin/env bash
# make-edits.sh CHECKOUT FILE.zip: every kind of edit. The folders before/ and after/ have the tables and holds that this release
# showed with the laptop away, and once that had come back and made the edits of later.sql.
source "$(dirname "$0")/common.sh"

undo() { crosswalk undo "$(sed 's/.*"transaction": *"\([^"]*\)".*/\1/' "$1.json")" && crosswalk wait; }
course() { echo "course IN (SELECT id FROM course WHERE code = '$1')"; }

cat >>network/peers/north/schema.sql <<'SQL'
CREATE TABLE thesis (id INTEGER PRIMARY KEY, topic TEXT, credits INTEGER);
SQL
cat >>network/peers/south/schema.sql <<'SQL'
CREATE TABLE topic (name TEXT PRIMARY KEY, credits INTEGER);
CREATE TABLE thesis (id INTEGER PRIMARY KEY, topic TEXT, examiner INTEGER);
CREATE TABLE review (thesis INTEGER PRIMARY KEY, examiner INTEGER);
SQL
cat >network/mappings/theses.map <<'MAP'
mapping theses: north.thesis(id: i, topic: t, credits: c)
  -> south.topic(name: t, credits: c), south.thesis(id: i, topic: t, examiner: x), south.review(thesis: i, examiner: x).
MAP
start
sql north "BEGIN; INSERT INTO student VALUES (1, 'Ada', 'Law'), (2, 'Bo', 'Law'), (3, 'Cy', 'Law'), (4, 'Di', 'Law'), (5, 'Ed', 'Art');
    INSERT INTO enrolment SELECT id, 'south' FROM student; COMMIT"
sql west "INSERT INTO recognised VALUES ('LAW2'), ('MUS1'), ('GEO1')"
sql north "INSERT INTO exam VALUES (1, 'LAW1', 7), (2, 'LAW1', 6), (3, 'LAW1', 9), (4, 'LAW1', 5), (5, 'LAW1', 8),
    (1, 'ART1', 9), (2, 'ART1', 4), (3, 'ART1', 7), (1, 'LAW2', 6), (2, 'LAW2', 8), (1, 'MUS1', 7), (1, 'GEO1', 3)"

# Edits under a placeholder, before and after it gets its id by an insert or by a fill. MUS1 keeps its placeholder.
sql south "DELETE FROM exam WHERE student = 2 AND $(course ART1)"
sql south "INSERT INTO exam SELECT 5, id, 77, 'Art' FROM course WHERE code IN ('ART1', 'MUS1')"
sql south "INSERT INTO course VALUES (501, 'LAW1')"
sql south "UPDATE course SET id = 502 WHERE code = 'ART1'"
sql south "DELETE FROM exam WHERE student = 3 AND course = 501"
sql south "UPDATE exam SET mark = 99 WHERE student = 1 AND course = 502"
sql south "UPDATE exam SET faculty = NULL WHERE student = 1 AND course = 501"
sql south "UPDATE exam SET mark = 66 WHERE student = 5 AND course = 502"
sql south "UPDATE exam SET mark = 71 WHERE student = 1 AND $(course MUS1)"

# A delete that is undone, and one that can still be.
commit south undone '{"edits": [{"op": "delete", "table": "exam", "key": {"student": 4, "course": 501}}]}'
undo undone
commit south undoable '{"edits": [{"op": "delete", "table": "exam", "key": {"student": 3, "course": 502}}]}'

# An id that turns out to be another course's, so GEO1 has its placeholder again.
sql south "INSERT INTO course VALUES (504, 'GEO1')"
sql south "UPDATE course SET code = 'GEO2' WHERE id = 504"

# A long history, a row that comes home round the cycle, a held insert and update, and a delete that north accepts.
for grade in 1 2 3 4 5 6 7 8 9 10 1 2 3 4 5 6 7 8 9 10; do
    crosswalk sql north "UPDATE exam SET grade = $grade WHERE student = 5 AND course = 'LAW1'"
done
sql west "INSERT INTO result VALUES (4, 'LAW2', 'A')"
sql north "INSERT INTO exam VALUES (2, 'BIO1', 8)"
sql south "BEGIN; UPDATE scale SET low = 11 WHERE letter = 'C'; INSERT INTO scale VALUES ('F', 0, 10); COMMIT"
sql north "UPDATE exam SET grade = 1 WHERE student = 2 AND course = 'LAW2'"
sql laptop "DELETE FROM grade WHERE student = 1 AND course = 'LAW2'"

# Topics are gathered from the theses, and a thesis shares its examiner with its review.
for id in 1 2 3; do sql north "INSERT INTO thesis VALUES ($id, 'Torts', 5), (1$id, 'Trusts', 6)"; done
sql south "DELETE FROM topic WHERE name = 'Trusts'"
sql south "UPDATE topic SET credits = 8 WHERE name = 'Torts'"
sql north "INSERT INTO thesis VALUES (14, 'Trusts', 6)"
sql south "UPDATE thesis SET examiner = 42 WHERE id = 1"
sql south "UPDATE review SET examiner = NULL WHERE thesis = 2"

sql laptop "INSERT INTO grade VALUES (3, 'LAW2', 7)"
crosswalk backup south south.zip
sql south "DELETE FROM exam WHERE student = 5 AND course = 501"
crosswalk offline laptop
sql laptop "UPDATE grade SET grade = 10 WHERE student = 2 AND course = 'LAW1'"
sql laptop "DELETE FROM grade WHERE student = 4 AND course = 'LAW1'"
sql laptop "INSERT INTO grade VALUES (5, 'LAW2', 5)"
sql north "UPDATE exam SET grade = 9 WHERE student = 1 AND course = 'LAW1'"
note before
stop
# The secrets go back with the data, since they tell an old copy of it.
mkdir kept
cp -a data network kept

cat >later.sql <<'SQL'
laptop UPDATE grade SET grade = 3 WHERE student = 3 AND course = 'LAW1'
laptop DELETE FROM grade WHERE student = 1 AND course = 'LAW1'
south DELETE FROM exam WHERE student = 1 AND course = 502
south UPDATE thesis SET examiner = 43 WHERE id = 3
north DELETE FROM thesis WHERE id = 11
north INSERT INTO exam VALUES (4, 'ART1', 6)
SQL
crosswalk up --data data
while read -r peer statement; do sql "$peer" "$statement" </dev/null; done <later.sql
undo undoable
crosswalk online laptop
crosswalk wait
note after
stop
rm -r data network
mv kept/* .
rmdir kept
pack
