# `arrived` failed for laptops

**Found by** a tester who had not written the code.

**Seen.** It never passed for a laptop's edit of which nothing is sent. It and `why` refused the ids of a retired laptop, and of one that only its campus had in its definition.

**Cause.** A receipt waited for a seal, which a laptop's campus gives only after a message. Ids were checked against the peers in force.

**Fix.** A laptop with nothing unanswered waits for no seal. The engine checks an id, by the names with which it writes ids itself. A peer that has never heard of the origin has not had the transaction.

**Test.** `ClientsAfterAChangeTest.aLaptopsEditsAreTracedAlsoIfTheyStayThereOrItIsRetired`.
