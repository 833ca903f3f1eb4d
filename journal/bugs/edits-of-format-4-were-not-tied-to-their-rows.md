# The edits of format 4 were not tied to their rows

**Found by** a test of the upgrade, and by the test run of an operator's year.

**How it showed.** After the upgrade, an old correction passed to the next exam that took its row's key. And correcting a filled id made NULL of each mark that had been corrected under it.

**Cause.** Format 4 noted neither which row the author saw nor how that was spelt. So a converted patch was never stale. It also stayed under the real id, while its marker reached the placeholder's row.

**Fix.** A converted patch has the peer's clock at the conversion as its reference. It is also logged under each spelling that the old store has for its row (`OldSpellings`).

| not chosen | why |
|---|---|
| The patch's own stamp as its reference | A row that lives on by a later source would lose its edit at the upgrade |
| Moving the patch to the placeholder | Some placeholders have other names now, and the edit would be lost with the upgrade |
| Logging the patch again when the id is corrected | It would become a later edit, and an undo of the fill would still blank it |

**Still so.** A log that d496f29 has converted keeps its old patches as they are. A page that comes back from a neighbour in format 4 is converted without the old rows, so its patch does not follow an id.

**Test.** `OldEditsTest`
