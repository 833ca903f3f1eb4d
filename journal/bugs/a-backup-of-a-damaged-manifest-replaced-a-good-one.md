# A backup of a damaged MANIFEST replaced a good one

**Found by** a tester who had not written the code. After a flipped bit in `store/MANIFEST-*`, `backup` succeeded and replaced the last file with one that `restore` refused.

**Cause.** The copy was never opened: see [the account](a-backup-of-a-damaged-manifest-lacked-grades.md).

**Fix.** The same. The backup fails, and the earlier file stays.

**Test.** The same.
