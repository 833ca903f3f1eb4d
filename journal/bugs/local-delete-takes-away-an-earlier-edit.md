# A local delete took away an earlier, acknowledged transaction

**Found by** the test run of the core.

**Seen.** A mapping within a peer gave each student a card, and a loan referred to Ada's. Deleting Ada was accepted. The earlier transaction with the loan was held as `foreign_key`, and all its rows vanished.

**Cause.** A rehearsal refused an edit only if its own direct part ended up held. Here the fault came by way of the mapping, and the blame fell on the earlier transaction.

**Fix.** An edit is also refused if it makes the direct part of another own transaction held (`Rehearsal.requireEarlierEditsToStay`). One that lifts a hold is exempt:
what it lets in may rightly beat an own `UNIQUE` value, and it could otherwise never be entered.
The first version also checked undos, which have a rule of their own, and so refused one that only waits for a value to come round a cycle.

**Test.** `scenarios/3-an-edit-takes-away-no-earlier-one-by-an-own-mapping.scenario`.
