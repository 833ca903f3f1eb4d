# The editor changed line breaks, and could not tell empty from NULL

**Found by.** The test run of the console, in Chromium.

**Symptom.** Pasted lines were joined, CRLF became LF, and an empty text or a NULL over a default could not be entered. `7.000` became 7.

**Cause.** A text had a field of one line unless it had breaks when the dialog opened, and an empty field had one meaning.

**Fix.** Every text has a field of several lines, and gets its own breaks back. An empty field has a choice. An integer takes no point, and rounding is announced.

**Test.** `ConsoleKeepsEditsTest`.
