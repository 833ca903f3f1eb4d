# An edit or a fill stopped counting, and nothing said so

**Found by** the test run of plain use.

**How it showed.** South noted something on north's student. East then sent her too, and north deleted her: the note went, unlisted. A filled id went unlisted when its course was renamed.

**Cause.** A patch belongs to the supports that its author saw. Only renames were listed, and fills only if their placeholder had never been made.

**Fix.** Both are listed as orphans now, and so is an update that a restored peer made of a row that it had deleted.
Keeping the note would need the history of overlapping supports at every peer downstream, and in every verdict, where it is archived. That was not tried.

**Cost.** The note has to be entered again.

**Test.** `4-what-a-row-leaves-behind-is-listed`. Open: `4-an-edit-stays-while-its-row-changes-its-support`.

**Later.** Within one origin a gathered row now [keeps its age](a-gathered-row-has-one-date-for-all-its-groups.md). Between origins these were weighed:

| option | |
|---|---|
| A patch belongs to every other origin's gathered support | A note passes to the next student with that number, and in silence |
| The author's peer logs the patch again when a new support comes | If that comes together with the old one's end, the result depends on the order of arrival |
| An own child's group takes the age of the derived parent that its author sees | [Taken](a-parents-edit-went-under-an-own-child.md). It mends only the case in which the new support is entered at a peer that shows the parent |
