# An exam that is entered again lacks its faculty (open)

**Found by** the test run of the core, on real peers. d496f29 shows it too.

**How it shows.** A laptop deletes an exam and enters it again before the delete has come back. Its faculty stays NULL there, while the campus shows it.

**Cause, as read.** The laptop's marker against the faculty's source outlives the row.

**Fix.** None has been tried.

**Test.** `4-an-exam-that-is-entered-again-gets-its-faculty`, a known gap.
