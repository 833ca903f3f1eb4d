#!/usr/bin/env bash
# make-ids.sh CHECKOUT FILE.zip: ids that were filled in before and after new numbers, swaps and deletes. The folder before/ has the
# tables and holds that this release showed with the laptop away, and after/ those after its return and the edits of later.sql.
source "$(dirname "$0")/common.sh"

# North goes by numbers. South and west have ids of their own, and south's laptop has south's.
rm -r network/peers/* network/mappings/*
port=9120
for peer in north south west laptop; do
    mkdir "network/peers/$peer"
    echo "api = \"127.0.0.1:$((++port))\"" >"network/peers/$peer/peer.toml"
    [[ $peer == laptop ]] || echo "link = \"127.0.0.1:$((++port))\"" >>"network/peers/$peer/peer.toml"
    cat >"network/peers/$peer/schema.sql" <<SQL
CREATE TABLE student (id INTEGER PRIMARY KEY, no TEXT NOT NULL UNIQUE, name TEXT, address TEXT);
CREATE TABLE exam (id INTEGER PRIMARY KEY, student INTEGER NOT NULL REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE,
  course TEXT NOT NULL, grade INTEGER, remark TEXT, UNIQUE (student, course));
CREATE TABLE fee (id INTEGER PRIMARY KEY, student INTEGER NOT NULL REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE);
CREATE TABLE appeal (id INTEGER PRIMARY KEY, exam INTEGER NOT NULL REFERENCES exam ON UPDATE CASCADE ON DELETE CASCADE);
SQL
done
cat >network/peers/north/schema.sql <<SQL
CREATE TABLE student (no TEXT PRIMARY KEY, name TEXT);
CREATE TABLE exam (student TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, course TEXT, grade INTEGER,
  PRIMARY KEY (student, course));
SQL
atoms() {
    if [[ $1 == north ]]; then
        student="north.student(no: n, name: m)" exam="north.exam(student: n, course: c, grade: g)"
    else
        student="$1.student(id: $2, no: n, name: m)"
        exam="$1.student(id: $2, no: n), $1.exam(id: e$2, student: $2, course: c, grade: g)"
    fi
}
map() {
    atoms "$1" s
    local students=$student exams=$exam
    atoms "$2" p
    echo "mapping students_$1_$2: $students -> $student."
    echo "mapping exams_$1_$2: $exams -> $exam."
}
copy() {
    echo "mapping students_$1_$2: $1.student(id: i, no: n, name: m, address: a) -> $2.student(id: i, no: n, name: m, address: a)."
    echo "mapping exams_$1_$2: $1.exam(id: i, student: s, course: c, grade: g, remark: r)
      -> $2.exam(id: i, student: s, course: c, grade: g, remark: r)."
}
{ map north south && map south north && map south west && map west south && copy south laptop && copy laptop south; } \
    >network/mappings/all.map
crosswalk up --data data
trap '"$checkout/bin/crosswalk" down --data data' EXIT

of() { echo "(SELECT id FROM student WHERE no = '$1')"; }
# PEER NUMBER NAME: a student of a campus, with an exam.
last=0
enter() {
    if [[ $1 == north ]]; then
        sql north "BEGIN; INSERT INTO student VALUES ('$2', '$3'); INSERT INTO exam VALUES ('$2', 'LAW', 5); COMMIT"
    else
        sql "$1" "BEGIN; INSERT INTO student VALUES ($((++last)), '$2', '$3', NULL); INSERT INTO exam VALUES ($last, $last, 'LAW', 6, NULL); COMMIT"
    fi
}
# PEER NUMBER ID: the campus gives a student and her exam this id, and notes what no other campus gets.
fill() {
    sql "$1" "UPDATE student SET id = $3, address = 'Street $3' WHERE no = '$2'"
    sql "$1" "BEGIN; UPDATE exam SET id = $3, remark = 'of $3' WHERE student = $3 AND course = 'LAW'; INSERT INTO fee VALUES ($3, $3); COMMIT"
}
# PEER NUMBER ID: the same, for a student who keeps her placeholder. The id is that of the fee.
use() {
    sql "$1" "BEGIN; UPDATE student SET address = 'Street $3' WHERE no = '$2'; UPDATE exam SET remark = 'of $3' WHERE student = $(of "$2");
        INSERT INTO fee VALUES ($3, $(of "$2")); COMMIT"
}
number() { echo "UPDATE student SET no = '$2' WHERE no = '$1'"; }
swap() { sql "$1" "BEGIN; $(number "$2" X); $(number "$3" "$2"); $(number X "$3"); COMMIT"; }

# New numbers, with fills before and after. The old number goes to a newcomer.
enter north A1 Ada
fill south A1 101
sql north "$(number A1 A2)"
fill west A2 102
enter north A1 Al
fill south A1 103
use west A1 104
sql west "$(number A2 A3)"

# A home swaps two numbers.
enter north B1 Bo
enter north B2 Bea
fill south B1 111
use west B2 112
swap north B1 B2
fill south B1 113
fill west B2 114

# A host's own student takes the number that a visitor has left, and the visitor's home gives the host's student an id.
enter west C1 Cy
enter south C2 Cat
fill south C1 121
sql west "$(number C1 C3)"
sql south "$(number C2 C1)"
fill west C1 122
enter north C2 Col
fill south C2 123
fill west C2 124

# A student with an id is deleted, and a newcomer gets her number. Dot is given a new id, Eve and Flo keep the one that they show with.
for story in "D1 Di Dot 131" "E1 Ed Eve 141" "F1 Fay Flo 151"; do
    read -r no first second id <<<"$story"
    enter north "$no" "$first"
    for peer in south west; do sql $peer "UPDATE student SET id = $id WHERE no = '$no'"; done
    sql north "DELETE FROM student WHERE no = '$no'"
    enter north "$no" "$second"
done
fill south D1 132
use west D1 133
use south E1 142
sql west "INSERT INTO exam VALUES (143, $(of E1), 'ART', 9, 'of 143')"

# The same for an exam with an id, where no value tells the newcomer's exam from it. South appeals against his, and west corrects its id.
enter north L1 Lea
for peer in south west; do
    sql $peer "UPDATE student SET id = 201 WHERE no = 'L1'"
    sql $peer "UPDATE exam SET id = 201 WHERE student = 201"
done
sql north "DELETE FROM student WHERE no = 'L1'"
enter north L1 Lou
sql south "INSERT INTO appeal SELECT 202, id FROM exam WHERE student = $(of L1)"
sql west "UPDATE exam SET id = 203 WHERE student = $(of L1)"

# A student is deleted and entered again as she was, and one without an id is replaced.
enter north G1 Gil
sql south "UPDATE student SET id = 161 WHERE no = 'G1'"
sql north "DELETE FROM student WHERE no = 'G1'"
enter north G1 Gil
use south G1 162
enter west H1 Hal
sql west "DELETE FROM student WHERE no = 'H1'"
enter west H1 Hu
fill south H1 171

# The laptop edits under the ids that it has, while its campus is told of a new number and of a newcomer.
enter north J1 Jo
enter north K1 Kim
sql south "UPDATE student SET id = 191 WHERE no = 'K1'"
sql north "DELETE FROM student WHERE no = 'K1'"
crosswalk offline laptop
sql laptop "UPDATE student SET id = 181 WHERE no = 'J1'"
sql laptop "UPDATE exam SET grade = 8 WHERE student IN (101, 113, 132, $(of E1), $(of F1)) AND course = 'LAW'"
sql laptop "INSERT INTO exam VALUES (152, $(of F1), 'ART', 7, 'of 152')"
sql north "$(number J1 J2)"
crosswalk backup south south.zip
note before
stop
# The secrets go back with the data, since they tell an old copy of it.
mkdir kept
cp -a data network kept

cat >later.sql <<'SQL'
north UPDATE student SET no = 'D2' WHERE no = 'D1'
south UPDATE student SET id = 144 WHERE no = 'E1'
west UPDATE exam SET grade = 10 WHERE student = 114
north UPDATE student SET name = 'Flora' WHERE no = 'F1'
SQL
crosswalk up --data data
crosswalk online laptop
crosswalk wait
while read -r peer statement; do sql "$peer" "$statement" </dev/null; done <later.sql
note after
stop
rm -r data network
mv kept/* .
rmdir kept
pack
