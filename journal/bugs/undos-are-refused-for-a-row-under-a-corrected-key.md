# Undos are refused for a row under a corrected key

**Found by** `one-database`.

**How it showed.** Another peer has moved an own exam. Undoing its delete, or its course's new code, is then refused. Nothing is lost.

**Cause.** The undo goes by the key under which the exam is stored.

**Fix.** None yet.

**Test.** `lab/histories/the-delete-of-a-moved-exam-is-undone-beside-a-new-one.history` and `a-new-code-is-undone-above-an-exam-that-has-followed-a-new-number.history`, known gaps
