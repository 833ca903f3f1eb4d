# The console overwrote a colleague's edit

**Found by.** The test run of the console, in Chromium.

**Symptom.** A second Enter on Save went through just after the first was stopped. Undo took away a later correction, or said "Undone" when nothing came back. A confirmed delete took a child that was added after the count.

**Cause.** The refusal itself armed the dialog again. Undo stated nothing about the row. The count was made once, before the question.

**Fix.** After a refusal a box must be ticked, which no repeated key or click does. A delay would have depended on the user's speed. An undo expects the row as the edit left it. The count is made again after the answer. A change of key asks too, and a delete that reaches its origin is called final.

**Still open.** A child that is added in the milliseconds between the last count and the commit is still taken: the API cannot expect that there is no other child.

**Test.** `ConsoleKeepsEditsTest` and `ConsoleStaysTrueTest`.
