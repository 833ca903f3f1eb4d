# An unknown guardian got no placeholder parent

**Found by** the test run of a registrar's term. A mapping wrote a student and her person, and left out her guardian, who is a person too. Every transaction was held as `foreign_key`. So was each with a left-out boss in a table of staff.

**Cause.** `Heads` took a head row for the parent if its key was made from the same variables as the foreign key. A left-out cell's placeholder is named by its row's key, so it has the same variables.

**Fix.** An unknown is never taken for a copy. Such holds lift at the upgrade, and each row then has a placeholder parent, which is the cost.

**Tests.** The scenarios `3-an-unknown-guardian-gets-a-placeholder-parent` and `3-an-unknown-boss-gets-a-placeholder-parent`.
