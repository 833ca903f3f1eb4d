# A newcomer showed before the new number that had freed his

**Found by** a tester, as a later insert that showed a step before its origin's new number. A sweep of networks, authors and outages confirmed it.

**How it showed.** A host renumbered Ada, and then entered Bo under her old number, while another campus was away. On its return that campus showed Bo in Ada's row, with her exam, and parted them one step later.

**Cause.** The new number was still listed as waiting, so a later transaction could pass it. That is allowed for an unrelated insert. A newcomer waited only for an end that names its row or is of his own origin. A host's number is a correction at home, and further on an end without a name.

**Fix.** He waits for both (`Arrival.movesAnotherRow`, `hasGotAnotherKey`).

**Tests.** `2-a-newcomer-shows-only-with-the-new-number-that-frees-his` and `2-a-newcomer-shows-only-with-the-new-number-at-a-third-campus`.
