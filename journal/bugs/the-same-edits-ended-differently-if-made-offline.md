# The same edits ended differently if made offline

**Found by** a tester who had not written the code.

**How it showed.** Another campus's student kept the name of one who had briefly had her number.

**Cause.** A renumbered own row left its values to the rows that it had met under its old number, if their echo had come back by then.

**Fix.** Only a row with a new id does so, which keeps its name (`Tables.livesOn`).

**Test.** `scenarios/5-a-renumbered-namesake-leaves-no-name-behind.scenario`
