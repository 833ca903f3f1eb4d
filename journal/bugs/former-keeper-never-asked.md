# A former neighbour kept the log, and was never asked for it

**Found by.** The tester of backups, and the tester of changes

**How it showed.** A campus lost its disk, and its mapping to the one neighbour that had some of its transactions was removed before it recovered. It
became ready without them. Putting the mapping back brought nothing.

**Cause.** Deposits went back only to a peer that was seen gathering.

**Fix.** A neighbour that meets a life which it has not supplied gives the deposits back anyway. If the log lacks one, the peer starts over, and that
recovery includes the keeper.

**Cost.** The deposits cross the link once for each such meeting.

**Test.** `KeepersTest.aFormerNeighbourGivesTheLogBack`
