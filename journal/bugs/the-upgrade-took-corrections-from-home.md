# The upgrade took corrections from their home

**Found by** a tester who had not written the code.

**How it showed.** If the way out had been narrowed under format 9, a corrected grade fell back.

**Cause.** All is derived again under the last definition, where the host never had the row.

**Fix.** The conversion notes the corrections of own rows. Those that the repair does not bring are logged as kept ones.

**Test.** `HiddenValuesTest`.
