# A flat campus's next exam took its earlier ones back to her old number

**Found by** a study's random terms on nested ids. One level of ids is enough.

**Cause.** The new exam repeats her new number, and that later insert won the cell at her home. The earlier exams' keys rested on the update, which they no longer read.

**Fix.** `Image.face` prefers the update that gave a name to the children that only repeat it.

**Test.** `scenarios/nested/a-second-flat-exam-takes-no-new-number-back`.
