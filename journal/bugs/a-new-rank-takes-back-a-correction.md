# A new rank takes back a correction of a joined value (open)

**Found by.** The tester of that change.

**Symptom.** South corrects the faculty in a result, and later ranks north above itself. North's faculty is back. If any peer distrusts south, so is any value that south has corrected.

**Cause.** Such a correction logs no marker where it wins under the ranks of the day. That was the cure for a faculty that was missing in the next row, and for a grade that a distrusted relay blanked.

**Kept.** Those took only plain use, and this takes a change of rank. No fix was tried. A marker that ends with its row, and counts only where its author is trusted, would serve both.

**Test.** `OpenRanksTest`.
