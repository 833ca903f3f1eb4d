# A restored folder gave two laptops one number

**Found by** a tester who had not written the code. The network's folder was put back from a copy that lacked north's laptop, and south then got one. Neither laptop got the other's grades, and history named the wrong origin.

**Invariant.** Editions form one line, since they give out the numbers of peers and tables.

**Cause.** Before a new edition the peers were asked for their clocks, but not for the editions that they ran.

**Fix.** `Applied.requireSafe` refuses a new edition if a peer runs one that the folder lacks, and says whose files to copy back.

**Cost.** A change asks each peer for its status once more.

**Open.** If no peer with the lost edition answers, the line still forks. The folder cannot tell that from a change while peers are away, which must work. Two neighbours on different lines notice it at their hello, and exchange nothing (`TwoLinesTest`). Across a campus that has neither edition, the name on a laptop's page gives it away, and the link stops in the same way.

**Test.** `OutdatedFoldersTest.theCopyMakesNoEditionUntilItIsUpToDate`. `aChangeThatItMakesWhileThoseAreAwayIsNamedAtBothEndsOfTheLink` has the fork.
