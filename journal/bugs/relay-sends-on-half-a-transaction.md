# A relay sent on what the rest of a transaction deselected

**Found by** the test run of guards.

**Seen.** One transaction entered 500 exams and deleted their enrolments. The relay's neighbour showed none of them, but had all 500 grades on its disk.

**Cause.** A transaction travels in messages of 200 rows, and a relay runs its mappings on each as it comes. The exams met enrolments whose ends were in a later message.

**Fix.** Where a piece of work makes several messages for a neighbour, its ends go first (`Slicing`). Only putting the rows that have ends first is not enough:
a corrected grade and a moved enrolment both have one.

**Cost.** Rows that a transaction of over 200 rows updates are sent twice, once without their new values, [but for those of one table](ends-ahead-of-their-replacements-let-a-loser-win.md).

**Left.** The ends can still be late if they come by another route than the new rows, or in a later slice of a fan-out. A relay cannot wait for the seal before it sends, since the seal waits for the relay.

With two routes no order at the origin helps: the end may be stuck for days behind an absent peer, while promise 1 has the new row travel on. The relay would have to keep back what it derives, and claim it as stuck
on itself. That was not built.

**Test.** `RelayedHalfTest`, whose cases of two routes and of a fan-out are expected to fail.
