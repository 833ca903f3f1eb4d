# An added mapping took shown rows away

**Found by** the test run of the operator's tools, in three forms. All came with [keeping a new mapping's past back](a-new-mapping-sent-the-whole-past.md).

| what was added | what was held | what happened |
|---|---|---|
| a mapping for more students | at the target, a later update of a `NOT NULL` name | The former name was not sent, so the old import was held whole, and students that had shown left |
| a laptop | at its campus, the delete of a student with exams | The student was not sent, so the laptop held the campus's whole sheet |
| a mapping, and by a second `apply` the old one went | at the target, the same delete | The sweep took the student, and the target's own sheet was held |

**Invariant.** A held transaction's old values stay, so that it holds no earlier one.

**Cause.** "Has ended" was taken for "is needed nowhere". An end that is held has ended nothing for that reader.

**Options.** Taking the starts away would send each new laptop all deleted students again. Beginning a mapping before its source's oldest hold is two lines, but a campus always has some old hold.
Exempting laptops from the first cure does not work either, since a laptop holds what its campus holds.

**Fix.** `Withholding` lets through a selected row's former values in `NOT NULL` columns, and what a transaction has ended that is held at the source. When a mapping goes, the others to its target take over its start.
The first of those moves no start, at either end. Otherwise one former name would have opened all the past since then.

**Cost.** A leak is open again in part, since an entered value comes first: a new target gets those former values. Where a held end is sent, the start moves back to before it.

**Left.** An old transaction that the new target alone holds, or that is held only later, does not bring back the rows that it deleted or moved. A row that refers to one of those is then held too.

**Test.** `AddedMappingTest`. Its four cases of holds fail without the fix.
