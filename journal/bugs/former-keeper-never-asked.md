# A former neighbour kept the log, and was never asked for it

**Found by.** The test runs of backups and of changes

**How it showed.** A campus lost its disk, and its mapping to the one neighbour that had some of its transactions was removed before it recovered. It
became ready without them. Putting the mapping back brought nothing.

**Cause.** Deposits went back only to a neighbour of today's definition that was seen gathering.

**Tried.** Giving back only when the two are neighbours again left the peer ready with less, perhaps for good. Keeping them as full neighbours without
mappings was dropped on paper: claims on that link would stay open, and bundles with different histories would disagree on the definition.

**Fix.** `.applied` notes who have been neighbours, and those keep a link on which only deposits go back (`Reclaim`). A recovery waits for such a peer
until the whole log has been left with others, which a file beside the credentials says. Any keeper that meets a life which it has not supplied gives
the deposits back all the same. If the log lacks one, the peer starts over.

**Cost.** An idle connection for each former neighbour. A peer on a new bundle waits for all of them.

**Test.** `FormerNeighboursTest`, `KeepersTest.aFormerNeighbourGivesTheLogBack`
