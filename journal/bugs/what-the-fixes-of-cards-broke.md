# What the fixes of cards broke

**Found by** a tester who played sittings of two columns, and cards that are copied whole. The earlier judge had neither. Each passed at 518cc288.

| how it showed | cause and fix | test |
|---|---|---|
| An update of a part's second column never got home | Its author's entry had left the part to another, which does not pass that value on. An entry with an update speaks too | `1-a-correction-of-a-parts-second-column-gets-home`, `1-an-update-of-a-parts-second-column-passes-a-relay` |
| A first exam took a new number back | A part that repeats a name counted as an entry, and hid the correction | `1-a-first-exam-takes-no-far-cards-new-number-back` |
| A first sitting took back the resit's regrade | It took the student's birth from its echo, as the resit had | `1-a-first-sitting-takes-no-regrade-of-the-resit-back` |
| A grade was refused after a NULL | It was marked as replacing a row's value, though the support gave only a NULL | `3-a-grade-is-typed-on-a-card-after-an-accepted-null` |
| An undo emptied a column | The end of an own first value's echo counted as the end of a row | `4-an-undo-on-a-card-brings-back-its-first-value` |
| An accepted NULL was held | A sitting with a second mapped column was not deleted | `4-an-accepted-null-deletes-a-sitting-of-two-columns` |

## Two upgrades that took a regrade back

Format 17 named a sitting by the birth of the card that had returned it. A relay's correction names that birth, so `RowColumns` also allows it where a sitting has several columns. A new number for the student ended only that echo, and the sitting stayed under the old key and followed her. `Transition` gives it the edits that name the echo. Ending the sitting instead is wrong: home's later regrades are logged under the old key. `UpgradePointTest` has the three recordings.

## What is left

These were right at 518cc288. Each is a scenario that fails today.

```
# Ruling 24. Triangle, no fault: one card enters a resit, another regrades it and then renumbers the student. The resit is gone at two peers.
peer a: CREATE TABLE student (id INTEGER, no TEXT NOT NULL, name INTEGER, g1 INTEGER, g2 INTEGER, PRIMARY KEY (id), UNIQUE (no));
peer b: CREATE TABLE student (no TEXT NOT NULL, name INTEGER, g1 INTEGER, g2 INTEGER, PRIMARY KEY (no));
peer c: CREATE TABLE student (no TEXT NOT NULL, name INTEGER, PRIMARY KEY (no));
peer c: CREATE TABLE exam (s TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, att INTEGER, g INTEGER NOT NULL, PRIMARY KEY (s, att));
mapping st_ab: a.student(id: ia, no: s, name: n, g1: g1, g2: g2) -> b.student(no: s, name: n, g1: g1, g2: g2).
mapping st_ba: b.student(no: s, name: n, g1: g1, g2: g2) -> a.student(id: ia, no: s, name: n, g1: g1, g2: g2).
mapping st_bc: b.student(no: s, name: n) -> c.student(no: s, name: n).
mapping ex1_bc: b.student(no: s, g1: g), g IS NOT NULL -> c.exam(s: s, att: 1, g: g).
mapping ex2_bc: b.student(no: s, g2: g), g IS NOT NULL -> c.exam(s: s, att: 2, g: g).
mapping st_cb: c.student(no: s, name: n) -> b.student(no: s, name: n).
mapping ex1_cb: c.exam(s: s, att: 1, g: g) -> b.student(no: s, g1: g).
mapping ex2_cb: c.exam(s: s, att: 2, g: g) -> b.student(no: s, g2: g).
mapping st_ca: c.student(no: s, name: n) -> a.student(id: ia, no: s, name: n).
mapping ex1_ca: c.exam(s: s, att: 1, g: g) -> a.student(id: ia, no: s, g1: g).
mapping ex2_ca: c.exam(s: s, att: 2, g: g) -> a.student(id: ia, no: s, g2: g).
mapping st_ac: a.student(id: ia, no: s, name: n) -> c.student(no: s, name: n).
mapping ex1_ac: a.student(id: ia, no: s, g1: g), g IS NOT NULL -> c.exam(s: s, att: 1, g: g).
mapping ex2_ac: a.student(id: ia, no: s, g2: g), g IS NOT NULL -> c.exam(s: s, att: 2, g: g).

c commits t1: insert student (no: 'N11', name: 12)
things settle
b commits t7: update student ('N11') set (g2: 18)
things settle
a shows student: (?p1be71, 'N11', 12, NULL, 18)
a commits t8: update student (?p1be71) set (g2: 19)
things settle
a shows student: (?p1be71, 'N11', 12, NULL, 19)
a commits t9: update student (?p1be71) set (no: 'N20')
things settle
a shows student: (?, 'N20', 12, NULL, 19)
b shows student: ('N20', 12, NULL, 19)
c shows student: ('N20', 12)
c shows exam: ('N20', 2, 19)
a holds nothing
b holds nothing
c holds nothing
```

```
# Ruling 11. Home deletes a student, whom a card has graded, and undoes that. The grade is gone everywhere.
peer a: CREATE TABLE student (no TEXT NOT NULL, name INTEGER, PRIMARY KEY (no));
peer a: CREATE TABLE exam1 (s TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, g INTEGER NOT NULL, PRIMARY KEY (s));
peer a: CREATE TABLE exam2 (s TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, g INTEGER NOT NULL, PRIMARY KEY (s));
peer b: CREATE TABLE student (no TEXT NOT NULL, name INTEGER, g1 INTEGER, g2 INTEGER, PRIMARY KEY (no));
peer c: CREATE TABLE student (no TEXT NOT NULL, name INTEGER, g1 INTEGER, g2 INTEGER, PRIMARY KEY (no));
trust at a: accept_deletes = ["b", "c"]
trust at b: accept_deletes = ["a", "c"]
trust at c: accept_deletes = ["a", "b"]
mapping st_ab: a.student(no: s, name: n) -> b.student(no: s, name: n).
mapping ex1_ab: a.exam1(s: s, g: g) -> b.student(no: s, g1: g).
mapping ex2_ab: a.exam2(s: s, g: g) -> b.student(no: s, g2: g).
mapping st_ba: b.student(no: s, name: n) -> a.student(no: s, name: n).
mapping ex1_ba: b.student(no: s, g1: g), g IS NOT NULL -> a.exam1(s: s, g: g).
mapping ex2_ba: b.student(no: s, g2: g), g IS NOT NULL -> a.exam2(s: s, g: g).
mapping st_ac: a.student(no: s, name: n) -> c.student(no: s, name: n).
mapping ex1_ac: a.exam1(s: s, g: g) -> c.student(no: s, g1: g).
mapping ex2_ac: a.exam2(s: s, g: g) -> c.student(no: s, g2: g).
mapping st_ca: c.student(no: s, name: n) -> a.student(no: s, name: n).
mapping ex1_ca: c.student(no: s, g1: g), g IS NOT NULL -> a.exam1(s: s, g: g).
mapping ex2_ca: c.student(no: s, g2: g), g IS NOT NULL -> a.exam2(s: s, g: g).

a commits t2: insert student (no: 'N13', name: 14)
things settle
b commits t4: update student ('N13') set (g2: 17)
things settle
a commits t5: delete student ('N13')
things settle
a undoes t5
things settle
a shows student: ('N13', 14)
a shows exam1: nothing
a shows exam2: ('N13', 17)
b shows student: ('N13', 14, NULL, 17)
c shows student: ('N13', 14, NULL, 17)
a holds nothing
b holds nothing
c holds nothing
```

```
# Promise 4. A card renumbers a student and clears her grade, which all accept. An empty sitting stays at the peers with rows.
peer a: CREATE TABLE student (no TEXT NOT NULL, name INTEGER, PRIMARY KEY (no));
peer a: CREATE TABLE exam (s TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, att INTEGER, g INTEGER, PRIMARY KEY (s, att));
peer b: CREATE TABLE student (no TEXT NOT NULL, name INTEGER, g1 INTEGER, g2 INTEGER, PRIMARY KEY (no));
peer c: CREATE TABLE student (no TEXT NOT NULL, name INTEGER, PRIMARY KEY (no));
peer c: CREATE TABLE exam1 (s TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, g INTEGER, PRIMARY KEY (s));
peer c: CREATE TABLE exam2 (s TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, g INTEGER, PRIMARY KEY (s));
trust at a: accept_deletes = ["b", "c"]
trust at b: accept_deletes = ["a", "c"]
trust at c: accept_deletes = ["a", "b"]
mapping st_ab: a.student(no: s, name: n) -> b.student(no: s, name: n).
mapping ex1_ab: a.exam(s: s, att: 1, g: g) -> b.student(no: s, g1: g).
mapping ex2_ab: a.exam(s: s, att: 2, g: g) -> b.student(no: s, g2: g).
mapping st_ba: b.student(no: s, name: n) -> a.student(no: s, name: n).
mapping ex1_ba: b.student(no: s, g1: g), g IS NOT NULL -> a.exam(s: s, att: 1, g: g).
mapping ex2_ba: b.student(no: s, g2: g), g IS NOT NULL -> a.exam(s: s, att: 2, g: g).
mapping st_ac: a.student(no: s, name: n) -> c.student(no: s, name: n).
mapping ex1_ac: a.exam(s: s, att: 1, g: g) -> c.exam1(s: s, g: g).
mapping ex2_ac: a.exam(s: s, att: 2, g: g) -> c.exam2(s: s, g: g).
mapping st_ca: c.student(no: s, name: n) -> a.student(no: s, name: n).
mapping ex1_ca: c.exam1(s: s, g: g) -> a.exam(s: s, att: 1, g: g).
mapping ex2_ca: c.exam2(s: s, g: g) -> a.exam(s: s, att: 2, g: g).

c commits t2: insert student (no: 'N17', name: 18); insert exam1 (s: 'N17', g: 20)
things settle
b commits t4: update student ('N17') set (no: 'N24')
things settle
b commits t9: update student ('N24') set (g1: NULL)
things settle
a shows student: ('N24', 18)
a shows exam: nothing
b shows student: ('N24', 18, NULL, NULL)
c shows student: ('N24', 18)
c shows exam1: nothing
c shows exam2: nothing
a holds nothing
b holds nothing
c holds nothing
```

```
# Promise 1. A host changes a visitor's attempt from 1 to 2. Home keeps attempt 1, and nothing is held.
peer a: CREATE TABLE student (no TEXT NOT NULL, name INTEGER, PRIMARY KEY (no));
peer a: CREATE TABLE exam (s TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, att INTEGER, g INTEGER, PRIMARY KEY (s, att));
peer a: CREATE TABLE visit (s TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, campus TEXT, PRIMARY KEY (s, campus));
peer b: CREATE TABLE student (no TEXT NOT NULL, name INTEGER, g1 INTEGER, g2 INTEGER, PRIMARY KEY (no));
peer c: CREATE TABLE student (no TEXT NOT NULL, name INTEGER, PRIMARY KEY (no));
peer c: CREATE TABLE exam (s TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, att INTEGER, g INTEGER, PRIMARY KEY (s, att));
trust at a: accept_deletes = ["b", "c"]
trust at b: accept_deletes = ["a", "c"]
trust at c: accept_deletes = ["a", "b"]
mapping st_ab: a.student(no: s, name: n), a.visit(s: s, campus: 'x') -> b.student(no: s, name: n).
mapping ex1_ab: a.exam(s: s, att: 1, g: g), a.visit(s: s, campus: 'x') -> b.student(no: s, g1: g).
mapping ex2_ab: a.exam(s: s, att: 2, g: g), a.visit(s: s, campus: 'x') -> b.student(no: s, g2: g).
mapping st_ba: b.student(no: s, name: n) -> a.student(no: s, name: n).
mapping ex1_ba: b.student(no: s, g1: g), g IS NOT NULL -> a.exam(s: s, att: 1, g: g).
mapping ex2_ba: b.student(no: s, g2: g), g IS NOT NULL -> a.exam(s: s, att: 2, g: g).
mapping st_ac: a.student(no: s, name: n), a.visit(s: s, campus: 'x') -> c.student(no: s, name: n).
mapping ex1_ac: a.exam(s: s, att: 1, g: g), a.visit(s: s, campus: 'x') -> c.exam(s: s, att: 1, g: g).
mapping ex2_ac: a.exam(s: s, att: 2, g: g), a.visit(s: s, campus: 'x') -> c.exam(s: s, att: 2, g: g).
mapping st_ca: c.student(no: s, name: n) -> a.student(no: s, name: n).
mapping ex1_ca: c.exam(s: s, att: 1, g: g) -> a.exam(s: s, att: 1, g: g).
mapping ex2_ca: c.exam(s: s, att: 2, g: g) -> a.exam(s: s, att: 2, g: g).

a commits t1: insert student (no: 'N11', name: 12); insert visit ('N11', 'x'); insert exam (s: 'N11', att: 1, g: 14)
things settle
c commits t6: update student ('N11') set (name: 19)
things settle
c commits t10: update exam ('N11', 1) set (att: 2)
things settle
a shows student: ('N11', 19)
a shows exam: ('N11', 2, 14)
b shows student: ('N11', 19, NULL, 14)
c shows student: ('N11', 19)
c shows exam: ('N11', 2, 14)
a holds nothing
b holds nothing
c holds nothing
```

```
# Ruling 25. A host changes a visitor's attempt from 1 to 2. Home, which accepts its deletes, has it in both tables.
peer a: CREATE TABLE student (no TEXT NOT NULL, name INTEGER, PRIMARY KEY (no));
peer a: CREATE TABLE exam1 (s TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, g INTEGER NOT NULL, t INTEGER, PRIMARY KEY (s));
peer a: CREATE TABLE exam2 (s TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, g INTEGER NOT NULL, t INTEGER, PRIMARY KEY (s));
peer a: CREATE TABLE visit (s TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, campus TEXT, PRIMARY KEY (s, campus));
peer b: CREATE TABLE student (no TEXT NOT NULL, name INTEGER, PRIMARY KEY (no));
peer b: CREATE TABLE exam (s TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, att INTEGER, g INTEGER NOT NULL, t INTEGER, PRIMARY KEY (s, att));
trust at a: accept_deletes = ["b"]
trust at b: accept_deletes = ["a"]
mapping st_ab: a.student(no: s, name: n), a.visit(s: s, campus: 'x') -> b.student(no: s, name: n).
mapping ex1_ab: a.exam1(s: s, g: g, t: t), a.visit(s: s, campus: 'x') -> b.exam(s: s, att: 1, g: g, t: t).
mapping ex2_ab: a.exam2(s: s, g: g, t: t), a.visit(s: s, campus: 'x') -> b.exam(s: s, att: 2, g: g, t: t).
mapping st_ba: b.student(no: s, name: n) -> a.student(no: s, name: n).
mapping ex1_ba: b.exam(s: s, att: 1, g: g, t: t) -> a.exam1(s: s, g: g, t: t).
mapping ex2_ba: b.exam(s: s, att: 2, g: g, t: t) -> a.exam2(s: s, g: g, t: t).

a commits t1: insert student (no: 'N11', name: 12); insert visit ('N11', 'x'); insert exam1 (s: 'N11', g: 14, t: 15)
things settle
b commits t10: update exam ('N11', 1) set (att: 2)
things settle
a shows student: ('N11', 12)
a shows exam1: nothing
a shows exam2: ('N11', 14, 15)
b shows student: ('N11', 12)
b shows exam: ('N11', 2, 14, 15)
a holds nothing
b holds nothing
```
