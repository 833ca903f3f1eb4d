# A newcomer's exam showed under the former owner of her number

**Found by** a tester who had not written the code.

**How it showed.** A campus held or awaited a student's new number or delete, and with it the newcomer who took her old one. The newcomer's next exam showed, as the first student's.

**Cause.** A child followed its parent only if its foreign key would otherwise break.

**Fix.** A child is held if its parent's key had passed to a row with other values than the one that shows (`FaultFinder.isFormerOwner`). If that has not even arrived, it waits with its origin's stuck end of the parent (`StaleRows`).

**Test.** `2-a-newcomers-exam-is-held-with-her-number`, `-waits-with-her-number` and `-waits-for-her-stuck-registration`.
