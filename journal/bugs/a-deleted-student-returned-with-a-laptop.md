# A deleted student returned with a laptop

**Found by** a tester who had not written the code.

**How it showed.** An acknowledged delete was lost when a laptop came back that had done nothing.

**Cause.** Her campus saw her as one row with her deleted predecessor, whose end the absent laptop had yet to accept. The delete named the older birth alone.

**Fix.** It also names the latest birth among the row's copies. Where her own origin has merged the two, her insert is known as the latest that the delete saw: `4-a-delete-reaches-an-origin-that-has-had-the-predecessor-too`.

**Test.** `4-a-delete-ends-a-row-that-showed-as-one-with-its-predecessor`.
