# Rights lost sight of a row with a new key

**Found by** `crosswalk-lab rights`, in about 3 of 1,000 seeds.

| seed | how it showed | cause | fix |
|---|---|---|---|
| 20653 | A laptop's offline grade was refused after its student had been renumbered | The exam was judged with the stranger who had got her old number | A row is judged with the parents that it had (`Past.whileThere`) |
| 20397 | A person's undo changed an exam that a laptop had moved out of her rights | It had become one with an older row, and the undo gets there by way of the laptop | The row is followed through the transactions that have moved it (`UndoEffects.nextKeys`). Looking it up by its birth failed: that index lists a row only under its oldest |
| 30129 | A person cleared a grade, and another exam lost its own | Two peers had entered one exam, and one had moved its own away. The one that stayed still answers to both births | A NULL under a former key is for the row that neighbours still have there (`Merge.isCleared`) |
| 40280 | A laptop's new key brought back its exam, which the campus had made final and deleted | Only the last row under the old key was judged, and that was a new one | The deleted row of its birth is judged too (`LaptopRights.mayBringBack`) |
| 42104 | A laptop moved its exam onto another, and so replaced a remark that it may not write | Values that others have entered in a moved row were not judged | They are if it meets another row (`Past.lastUnderEachKey`) |
| 42154, 42581 | A laptop's grade was refused, and its remark reached an exam outside its rights | An update under a former key was judged by the row as it had left that key | It is judged under the present one, if the two have been level since (`LaptopRights.keySinceContact`) |

Seed 40530 was the judge's fault. A laptop undid its delete of a draft, which another had made final offline afterwards. It had been sent nothing of that, so such a row is now judged as it last showed.

**Test.** These seeds in `SemesterTest`; `AcceptedEditsTest.notAStrangerWhoHasGotItsStudentsFormerNumber`; in `RowsThatHaveLeftTest`, `norAPersonByUndoingWhatALaptopHasMovedIntoAnotherRow`, `norByMovingAnothersValueIntoAThirdRow` and `norByClearingARowThatALaptopHasMovedItsOwnAwayFrom`.
