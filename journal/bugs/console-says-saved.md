# The console seemed to have saved what it had not

**Found by.** The test run of the console, in Chromium.

**Symptom.** Esc during a save hid its failure behind the notice of an earlier edit. After a lost answer, typing the old value again closed the dialog with the new one stored.

**Cause.** The dialog could be closed before its answer, the notice named no row, and only changed fields were sent.

**Fix.** The dialog stays until the answer. The notice names its row, is cleared by the next edit, and belongs to no one page. The columns of a try in doubt are always sent again. A refused token is asked for over the page.

**Test.** `ConsoleKeepsEditsTest`.
