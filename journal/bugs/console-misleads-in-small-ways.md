# The console misled in four small ways

**Found by.** The test run of the console.

**Symptom.** A redraw could move another row's Edit under the pointer. The page that says why did not follow a placeholder key to its filled id.
A row that was deleted after such a fill was listed under both keys. A value with two routes is drawn with one.

**Cause.** A page is replaced whole. `Engine.why` and `Conflicts` took a key as it was, without `Admission.resolve`. `Explainer` tells the copies of one value once.

**Fix.** A redraw scrolls so that the control under the pointer stays there. Putting off the redraw instead would have left a page stale under a resting mouse.
Both endpoints resolve the key. Merely leaving out the placeholder's row could hide a delete that came before the fill, so it is left out only if the row of the filled key is looked at itself.

The last stays as it is, and the manual now says it. The route that is drawn is a true one, and programs count on one source for each value.

**Test.** `ConsoleFollowsRowsTest`.
