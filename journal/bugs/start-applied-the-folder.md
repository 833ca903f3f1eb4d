# A restart put a draft into force

**Found by.** The test run of power cuts and starts

**How it showed.** A peer crashed while a change was only previewed, and all peers took the change up. With an empty disk, a start also applied
reordered columns, and retired a peer without consent. A draft that did not parse kept a crashed peer down.

**Cause.** Every start replaced `.applied` with the folder, and checked the change only if it saw data or a running peer.

**Tried.** Applying edits that were made while all peers were stopped on purpose was considered. It needs marks of clean stops and of previews, and
leaves a restart with two meanings.

**Fix.** A start runs `.applied`, and so does a bundle. The folder is applied only if no peer has run, or to add a peer while none has to start again,
and then with all of `apply`'s refusals.

**Cost.** Editing the folder and restarting no longer changes anything: it takes `apply`.

**Test.** `StartsTest`
