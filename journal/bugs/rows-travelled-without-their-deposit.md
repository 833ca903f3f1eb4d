# Rows travelled without their deposit

**Found by** the first test of relayed deposits, for peers that recover together. Reading its cause gave two more ways, which need only two lost disks, and the fifth test run of the core found one of those on real peers.

**How it showed.** South showed an exam of north's. North and the relay lost their disks, came back `ready` without it, and took it from south too.

**Invariant.** A transaction lasts while a campus that has had a part of it keeps its disk.

**Cause.** A deposit went only with the messages that its own transaction carried. An exam also travels under the enrolment that lets it through later,
under the repair of a new mapping, and under the repair of a recovery.

| option | why not |
|---|---|
| After a recovery, give each neighbour all deposits | Mends one way of three, and each disk would fill with logs that never concerned it |
| Put the deposits into the frame with the rows | A message of an inventory has rows of hundreds of transactions, each of any size, and the window does not count deposits |
| Let the receiver ask for what it lacks | The relay may not have it yet either, so it needs the same notes, and a further round trip |

**Fix.** As a message is made, each transaction that entered, let through or cut one of its values is looked up in the notes of what that campus has. One that it lacks is
queued (`OwedDeposits`), and sent as an errand when the link has room. One that this peer lacks itself is queued again when it comes.

**Wrong guess.** The first version emptied the queue in a turn of its own, with a sync, although nearly all in it had left with their own messages meanwhile. That alone
took `nested_ids` 1 from 190 to 211 million iterations, over the simulator's limit. Those entries are now dropped at the end of the turn that queued them.

**Still open.** An enrolment that came first, and of which no mapping sends anything, is named in no message. It has one keeper, like all that is sent nowhere.

**Cost.** One key for each own transaction and keeper, and one look-up for each older transaction that a message mentions. A log from before these notes is deposited once more as its rows
are next sent. The deposit follows its rows by a moment, and for that long the old loss is possible. None of this was measured under load.

**Tests.** `RelayedDepositsTest`: `aRelayedTransactionOutlivesTwoDisksAndThenTwoMore`, `whatANewMappingHasBroughtOutlivesAllTheDisksOnItsWay` and `soDoesWhatALaterTransactionHasLetThrough`.
