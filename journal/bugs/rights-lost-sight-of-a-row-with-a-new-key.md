# Rights lost sight of a row with a new key

**Found by** `crosswalk-lab rights`, in 2 of 1,000 seeds.

| seed | how it showed | cause | fix |
|---|---|---|---|
| 20653 | A laptop's offline grade was refused after its student had been renumbered | The exam was judged with the stranger who had got her old number | A row is judged with the parents that it had (`Past.whileThere`) |
| 20397 | A person's undo changed an exam that a laptop had moved out of her rights | It had become one with an older row, and the undo gets there by way of the laptop | Open. Looking it up by its birth failed: that index lists a row only under its oldest |

**Test.** The first seed in `SemesterTest`, and `AcceptedEditsTest.notAStrangerWhoHasGotItsStudentsFormerNumber`. `RowsThatHaveLeftTest.norAPersonByUndoingWhatALaptopHasMovedIntoAnotherRow` is expected to fail.
