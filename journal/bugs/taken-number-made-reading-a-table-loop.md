# A taken number made the reading of a table loop

**Found by** `one-database --judge TWINS`, whose seed 95 never ended.

**How it showed.** A relay with ids gave a student the number that her home then gave another. A peer beyond it had two rows with one key. Listing its table resumed at the wrong one for ever, as rebuilding its copy for queries would have.

**Cause.** Mappings read such a row without the taken number. `Derivation.read` looked at the entry by itself, and found the number again. So the claim had the former number as its key, and the taken one in its key's cell.

**Fix.** The entry by itself is not read if it has a correction that the row is read without. `VisiblePages` asserts that the next page begins after the last row.

**Test.** `a-taken-number-is-not-sent-with-the-former-one`.
