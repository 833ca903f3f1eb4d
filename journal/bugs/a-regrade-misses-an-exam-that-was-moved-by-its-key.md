# A regrade misses an exam that was moved by its key

**Found by** a tester who had not written the code.

**How it showed.** A campus gives a laptop's exam to another student by updating its key. The laptop's offline regrade is lost, and not listed.

**Cause.** Such an edit hides the row, and enters one of the campus's own. Only a cascade keeps the author.

**Fix.** None yet. It could be a `CorrectedKey` too, but a peer could then move rows that it may not delete.

**Test.** `scenarios/4-a-laptop-regrades-an-exam-that-its-campus-has-given-to-another-student.scenario`, a known gap
