# A resit showed the deleted exam's correction

**Found by** `TermTest`, seed 820038, played under 80 other delays. Three failed, and two of them shrank to these stories.

**How it showed.** An offline laptop deleted an exam and entered a resit. Meanwhile the student was enrolled at another campus, and somebody corrected the old exam. When the laptop returned while one campus of the ring was away, the resit showed that correction until the campus was back.

**Causes.** The enrolment is later than the delete, so the copies that it had brought get no end. Their starts are taken back instead.

1. A resit waited for a hidden end of its key's former owner, and not for a hidden retraction of its start.
2. A delete ends all copies that are there at its time. A copy that came later, round the absent campus, stayed. The resit became one with it, and went on under its birth.

**Fix.** The resit waits for the retraction too (`Arrival.isFormerOwner`). A later entry under the same key of the same home ends the earlier one's copies (`FormerOwners`).

**What failed.** Leaving those copies out only when the row is read. They showed again, without values, when the resit was deleted.

**What is left.** The seed is no fixed story: any change of timing draws another, and four of 80 failed after the fix, in other ways. One was a refused number, two were false `stopped` notices, and in one an exam showed with a placeholder for a while. Scripts of those fail without the fix too.

**Tests.** `a-resit-waits-for-the-start-that-a-delete-takes-back.term` and `a-resit-meets-a-late-copy-of-the-deleted-exam.term`.
