# A withdrawal was held for good, though each of its deletes was accepted

**Found by** the test run of plain use, with surrogate ids, and by the test run that played a term as a user, with a filtered laptop.

**How it showed.** North deleted a student or a course, and the cascade deleted an exam that a neighbour had entered. The neighbour accepts north's deletes, and yet kept the exam and held the transaction as `foreign_key`.

**Cause.** The exam's erasure goes by the mapping that sent the exam. That joins the parent, or needs a binding that does, and the same transaction had already ended the parent.

**Options.**

| | |
|---|---|
| accept an erasure by its origin row, wherever it is placed | crosses rows in the engine, and does nothing for a filter at the sender |
| let an erasure skip filters and joins | sends the keys of rows that the mapping never selected |
| let a transaction's markers cut one phase later | its new values would pass filters that it closes |
| run its erasures one phase before the rest | taken |

**Fix.** An erasure is born in phase -1 (`Time.ofEntry`). It meets the rows as they were before its transaction, so it goes exactly where its row had gone. One phase is enough, since an erasure is accepted for good.

**Cost.** None that was noticed.

**Test.** `4-an-accepted-cascade-goes-through`.
