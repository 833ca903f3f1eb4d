# The console misleads in four small ways (open)

**Found by.** The tester of the console.

**Symptom.** A redraw can move another row's Edit under the pointer; the editor's title then names that row. The page that says why does not follow a placeholder key to its filled id.
A row that is deleted after such a fill is listed under both keys. A value with two routes is drawn with one.

**Cause.** A page is replaced whole. `Engine.why` and `Conflicts` take a key as it is, without `Admission.resolve`. The last has not been traced.

**Fix.** None yet. Merely leaving out the placeholder's row could hide a delete that came before the fill, since the filled key need not be stored then.

**Test.** `OpenConsoleTest` for the first three, expected to fail.
