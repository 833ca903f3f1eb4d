# Open: a new number is held while a roaming laptop is away

**Found by** a tester who had not written the code.

**How it showed.** One of two campuses with a common laptop held the other's new number for its foreign key.

**Cause.** The second campus has the exam straight from the laptop, and only the laptop can move that copy.

**Fix.** None yet.

**Test.** `5-a-new-number-shows-while-a-roaming-laptop-is-away` is a known gap.
