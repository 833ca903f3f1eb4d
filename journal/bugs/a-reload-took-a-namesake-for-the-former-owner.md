# A reload took a namesake for the former owner of a number

**Found by** a tester, as what was left of two students who differed only in their national ids. 518cc288 had stopped there.

**How it showed.** A reload gave Ann's number to another Ann, who differed only in a small number such as a year of birth. `attach` sent an update, and other campuses' edits went to the newcomer.

**Cause.** So that regrades would raise no doubt, small numbers had been left out of the comparison in every table.

**Fix.** They are left out only where the rows can hardly be people (`DoubtfulPairs.mayBeOfPeople`). [Rows in doubt](../postgres-rows-in-doubt.md) has the price.

**Test.** `AttachedWithoutTheLogTest.aSmallNumberMayBeAllThatTellsANewcomerFromHer`.
