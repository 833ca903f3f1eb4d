# An undone number stayed in a triangle with ids

**Found by** `one-database`.

**How it showed.** Home undid a new number, and the two other campuses kept it for good.

**Cause.** The restored number is older than the undone one. A copy of that came round, and outdated it like any later value of its author.

**Fix.** A copy outdates nothing.

**Test.** The history `an-undone-number-leaves-a-triangle-with-ids`.
