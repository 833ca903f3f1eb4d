# Undos are refused for a row under a corrected key

**Found by** `one-database`.

**How it showed.** Another peer has moved an own exam. Undoing its delete, or its course's new code, is then refused. Nothing is lost.

**Cause.** The exam is stored under its first key. The undo looked for rivals there, and the correction that had moved it had gone with its copy.

**Fix.** The undo of such a row's end ignores the stored key, and enters the lost correction itself.

**Test.** The histories `the-delete-of-a-moved-exam-is-undone-beside-a-new-one` and `a-new-code-is-undone-above-an-exam-that-has-followed-a-new-number`.
