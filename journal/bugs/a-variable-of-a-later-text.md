# A rule is asked about a variable of its mapping's later text

**Found by** `JudgesTest`, whose serial runs change the definition, half an hour after 788e4307. It was in no release.

**How it showed.** After a mapping had gained a column, a peer that ran its earlier text failed with an `ArrayIndexOutOfBoundsException` in `Rule.isInvented`.

**Cause.** For speed, the set of a rule's bound variables had become an array with one place for each. `Terms.subject` asks the earlier rule about the terms of the latest text, which can have more.

**Fix.** It is a `BitSet`, which answers for any variable as the set did.

**Test.** `JudgesTest`: `serial --seeds 4 --edits 50 --changes 4 --kinds ADD,ALTER,RENAME,COLUMN,PEER,LAPTOP --as-if-always`.

A variable may have another number in the later text, so the subject of an earlier text's claim may be read from the wrong variable, or be left out. That is so in fe4aa5a3 too. No case of harm is known, and none was looked for.
