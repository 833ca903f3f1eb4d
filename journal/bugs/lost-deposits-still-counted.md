# `on_one_disk` was 0 for a log that no neighbour had

**Found by.** The test runs of backups, of changes and of recorded histories, each by another way

**How it showed.** A laptop was away while its campus recovered; a peer was restored twice; two neighbours recovered together. Each time the neighbour
was never sent the log again, and the next lost disk took acknowledged edits.

**Cause.** The debt to a neighbour arose only while that one was seen gathering, was measured by a log that might itself be incomplete, and went with
a reset.

**Fix.** The debt arises whenever a neighbour's life is another than the one on record. A peer that has gathered its own log owes it to every
neighbour that has ever started over.

**Cost.** After a recovery, neighbours that once recovered get the whole log, and `on_one_disk` is raised until they have it, also while one is
offline.

**Test.** `KeepersTest`
