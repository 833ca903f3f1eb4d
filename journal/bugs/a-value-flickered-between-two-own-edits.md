# A value flickered between two own edits

**Found by** the simulator, in seed 510000525. It needs no fault and no placeholder.

**Seen.** A neighbour gives a value back for as long as a row passes a filter. The row's origin updates the filtered column twice, the second time before the first is back, and the row passes throughout.
The value was NULL from the return of the first update until that of the second. Three such updates showed it under 46 of 60 delays.

**Invariant.** What a neighbour has made of an own value lasts until what it makes of the new one has come.

**Cause.** `Opening` marks an own end as early only if something from a neighbour rests on it. Nothing rested on the second update's end yet, so that counted in full. What then came back of the first update ended the old value, and was itself dead on arrival.

| option | why not, or why |
|---|---|
| Mark every end of an incomplete own edit as early | Every edit would open its rows twice, and a late echo could show in a cell that was rightly empty. On paper |
| Mark it if the row has another early end | It misses the seed, where what is replaced rests on another row. On paper |
| **Mark it when something comes that rests on it, and replaces what shows** | Nothing that has gone can come back, and no cell is filled that was empty |

**Fix.** `Opening.letLinger`.

**Cost.** Such a row is opened once more, when the later edit is back.

**Test.** The kept cases `quick-updates-keep-what-comes-back` and `a-rename-and-an-update-keep-what-comes-back`.
