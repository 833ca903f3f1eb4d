# A flat exam gave its parent the old code back

**Found by** `shapes`. 518cc288 got it right.

**How it showed.** After a new course code on a ring of five, a campus lacked an exam's remark.

**Cause.** The flat campus still had the exam under the old code for a round, and returned that code to the registration, dated by the exam. That was later than the registration's own reference, so it went back to the old course. The ring flipped until its rows were withheld. A returning row says nothing of the name that it came with, but that was only checked for cells that its support gives, and a key has none.

**Fix.** A part of the key that no edit has changed is as it came (`ValueSelector.repeatsName`).

**Test.** `a-remark-outlasts-a-new-course-code-on-a-ring-with-a-flat-campus`.
