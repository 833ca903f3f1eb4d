# A swap of numbers lost a third campus's grade

**Found by** a tester who had not written the code.

**How it showed.** The exam stayed under its old number, and merged with the other student's. A relay with ids lay between its author and the campus that swapped.

**Cause.** A cascade was not sent to a peer that refers by ids, and so not past it. This came with cascades that keep the author.

**Fix.** It is withheld only from the author itself.

**Test.** `lab/histories/a-swap-of-numbers-keeps-a-third-campuss-grade.history`
