# A number that passes on loses a third campus's grade

**Found by** a tester who had not written the code.

**How it showed.** Home renumbers a student, and then gives her old number to another. Her exam, which a campus beyond a relay with ids had entered by her number, is lost.

**Cause.** Not traced.

**Fix.** None yet.

**Test.** `lab/histories/a-number-passes-on-above-a-third-campuss-grade.history`, a known gap
