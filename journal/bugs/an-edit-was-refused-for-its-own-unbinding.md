# An edit was refused because its transaction unbound its row

**Found by** the test run of plain use, and listed as a limit at first.

**How it showed.** One transaction regraded an exam and gave its course another code. It got `missing_row`, although the two edits passed one after the other.

**Cause.** The exam goes back to its course's placeholder, and the check that an edit shows looked only under the key that the client had named.

**Fix.** `Rehearsal` looks where the update was logged, with the bindings that are left. An edit that would lose the row's own id is still refused. The simulator's `OwnEditsShowAtOnce` now looks for such a child under its other parent too.

**Test.** `3-an-edit-may-take-away-the-binding-that-leads-to-its-row`.
