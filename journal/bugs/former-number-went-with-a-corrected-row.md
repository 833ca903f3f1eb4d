# A former number went with a corrected row

**Found by** a tester of privacy, on real peers.

**How it showed.** A host corrected a student's number. A campus and a limited laptop that got her only afterwards had the former number on their disks.

**Cause.** A corrected row stays stored under the key that it came with, and names that as its `Home`. The key was left open because its columns are selected.

**Fix.** A stored key that is not the row's present one is sealed (`HomeKeyCipher.closeFormer`). It costs each claim of such a row the sealed key, and a tag for each of its columns. Only a key's own peer can seal it, so a relay still passes on the home's number until the correction has got there.

**What failed.** The plain seal hides which columns a correction changes, and a flat exam then doubled its student. A home also has two addresses now, before and after the correction. With one source for both, the end of one claim ended the other, and a course stayed under its old code (seed 1001 of `one-database --judge LEDGER --with SHARED`).

**Test.** `1-a-former-number-stays-with-those-who-had-it`, `a-new-code-reaches-a-home-by-its-open-and-its-sealed-key`.
