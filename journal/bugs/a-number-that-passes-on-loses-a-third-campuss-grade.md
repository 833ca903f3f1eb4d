# A number that passes on loses a third campus's grade

**Found by** a tester who had not written the code.

**How it showed.** Home renumbers a student, and then gives her old number to another. Her exam, which a campus beyond a relay with ids had entered by her number, is lost.

**Cause.** The first new number was enough. At the relay the old code was still claimed by the exam, so it got a new id as if another student had taken it. That id had no row, so the exam lost its parent and was no longer passed on.

**Fix.** A code that only children claim keeps its id, and so follows the row. It gets another when a row takes it (`IdChoice.isDue`).

**Test.** The history `a-number-passes-on-above-a-third-campuss-grade`.
