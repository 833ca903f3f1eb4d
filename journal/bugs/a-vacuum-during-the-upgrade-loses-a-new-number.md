# Open regression: a `VACUUM FULL` during the upgrade loses track of a new number

**Found by** a tester who had not written the code.

**How it showed.** While `attach` was stopped for the upgrade from add9c172, a number was corrected and its table vacuumed. At another campus that student was deleted and entered again, without her unshared columns.

**Cause.** Not traced. It came with the fix for `ALTER ... USING`, which lost those columns with no upgrade.

**Fix.** None tried.

**Test.** None. A regression is not marked as expected to fail.
