# An unseen exam stays under a swapped number

**Found by** `one-database`.

**How it showed.** A campus that refers to students by number has an exam that their home does not get and send back. Home gives the number to another student, and the exam is then that one's.

**Cause.** The foreign key still found a row. On a ring, a relay with ids also dropped the cascade, since it took the new key for the parent's update.

**Fix.** [A reference that has changed hands](../passed-keys.md) is a broken foreign key. The relay passes the cascade on.

**Test.** `4-swapped-numbers-take-along-an-exam-that-their-home-cannot-see`, `4-a-number-does-not-pass-on-above-an-exam-that-home-cannot-see`, `4-a-late-exam-holds-a-swap-at-a-campus-with-ids`, `4-a-swap-that-is-undone-is-no-longer-held`, and the history `a-code-passes-on-round-a-ring-with-ids`.
