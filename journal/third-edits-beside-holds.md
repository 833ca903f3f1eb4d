# Edits beside a hold

**The problem.** A new course code waited with a held regrade, and what a mapping within the peer copies of a course was missing while its first exam was held. Both looked like small waits.
When we tried the first with the exam's own key in place of the code, the held grade *showed*. No judge had seen that. The oracle of holds folds the same claims as the engine, and the claim did not say whose value it carried.

## A judge that knows no claims

`EditsBesideHoldsTest` knows rows by identity. It plays twelve transactions, a third of whose grades are bad, and wants each peer to show all of those that it does not list, and nothing of the others.
Format 11 fails 33 of 300 runs. With the rules below, none of 2,700 fails, and none of 750 that also undo.

| what showed | cause | rule |
|---|---|---|
| a held grade or NULL, after its row got a new key | The moved value belonged only to the move | A value that is taken along stays its author's too |
| (a recoding waited) | The row under the new key had only the held value | Readers get the value that the held update had replaced (`MovedRows`) |
| a student twice, after two new numbers of which the first is held | The second move ended a row that readers never had | A support names who gave it its key. Whoever ends it follows them |
| an update neither shown nor listed | A held new id had replaced the row's source under the same key | An update follows the hold if no support that shows still stands |
| a held title or code, after any other edit of the course | Counted claims never followed a hold | One who edits such a row does. One who only adds an exam does not |

The judge has two allowances. An exam that only a held delete or move keeps in a course misses that course's later edits, which do nothing to it in the order of stamps.
And a course can show a value of a held transaction that sent nothing of it. That was against promise 2, and has [since been mended](bugs/a-course-showed-a-held-title.md).

## The copy of a course whose first exam is held

| option | why, or why not |
|---|---|
| The course's speaker says its copy again for each transaction that adds an exam | On paper. Every exam would cost an event, a saying and a message more, with or without holds |
| The same for the 16 members that a row hears of anyway | On paper. One held sheet has more, and a course that is only repeated has no members |
| Run the peer's own mappings a second time, on what readers see | On paper. It alone would also mend joins and `HiddenDeleteTest`. But speakers have memory, and its result would have to be blamed, stored and rebuilt at a start |
| **A held copy shows while its original does** (`LocalCopies`) | Without holds it costs one home in the claim. It served mappings with one atom |
| **The same for a join, whose match is found again** (`Premise`) | Naming every joined row in the claim would change what returns find. So only a held row's readers pay, with one join. It leaves out matches that a merge or a binding has made |

At a next peer that holds the first exam too, later exams still wait for the course. Promise 2 says so: they "would break a constraint without it".
