# Attach missed what an administrator had done

**Found by** testers who had not written the code. An advanced slot, a swapped table, a partition, an enum's label or a new foreign key went unnoticed. A renamed column emptied held commits. Attaching again, or sharing a column, entered defaults and other campuses' values as its own.

**Cause.** The shape lacked these, and was checked only every two seconds. The base used the applications' types, and stored commits today's names.

**Fix.** `Shape` is checked before a commit is taken or an arrival written, and the slot's position whenever it is opened. The base keeps texts for such types. `OldNews` filters a second first copy.

**Test.** `AttachedAdministrationTest`, `AttachCommandTest`, `AttachedKeysTest.attachingAgainEntersOnlyWhatTheApplicationsWrote`.
