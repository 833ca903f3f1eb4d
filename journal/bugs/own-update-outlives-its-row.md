# An update of an own row outlived the row

**Found by** the test runs of plain use and of the clients' record.

**How it showed.** A laptop deleted an exam offline, and the campus then wrote a note on it. The next exam under that number had the note.
At a restored peer, a correction of Bo's exam landed in Cy's, which had taken the key after the backup.

**Cause.** Such an update was logged as a plain value under the key. Nothing tied it to the insert that its author saw, and an accepted delete
ends only earlier values.

**Options.**

| option | outcome |
|---|---|
| Let an accepted delete end later values too | Tried: mends the laptop, not the restore. And while the delete is held, the row could not be edited |
| Log every update as a patch | Tried: mends both. But gathered cells must stay plain and keep the bug, and every peer downstream would judge all updates for staleness |
| Tie the update to its insert at the origin alone | Taken |

**Fix.** The entry names the origin row of the insert, and its fact is an `OWN_UPDATE`. It is stale beside any other existence, and a rule carries it only
together with its own. What the rule gives is a plain value, so nothing changes on the links.

**Cost.** Eight bytes in the log for each updated cell. Updates that an earlier release logged stay untied.

**Tests.** `4-an-update-goes-with-the-own-row-that-a-laptop-deleted`, `1-an-old-copy-edits-rows-that-it-had-replaced`.
