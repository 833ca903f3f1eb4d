# An offline delete destroys a resit (open)

**Found by** the test run of the core, on real peers. d496f29 shows it too.

**How it shows.** Home deletes an exam and enters the resit under its key. A laptop that is offline, and whose deletes are accepted, then deletes the exam that it still sees. The resit goes everywhere, and nothing is listed.

**Cause, as read.** An erasure cuts every earlier own fact of the row, also those of a rival of the row that it names. The meaning says so, and the reference model agrees.

**Fix.** None has been tried.

**Test.** `4-an-offline-delete-takes-no-later-resit`, a known gap.
