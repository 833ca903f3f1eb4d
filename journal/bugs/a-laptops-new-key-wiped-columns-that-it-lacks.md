# A laptop's new key wiped columns that it lacks

**Found by** a tester who had not written the code. With `--may-delete`, correcting an exam's course lost its remark at the campus.

**Cause.** A new key for another peer's row deletes it, and enters what the laptop has of it.

**Fix.** The laptop refuses that edit and says why. Letting the row move at its home is still open.

**Test.** `OtherSchemasOfLaptopsTest.itsNewKeyLosesNoColumnThatItLacks`. `itCanCorrectAKeyAlthoughItLacksAColumn` is expected to fail.
