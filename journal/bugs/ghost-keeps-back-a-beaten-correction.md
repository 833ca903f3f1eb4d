# An undo on a ring skipped the host's correction after the visit

- **Found by** `regrades`.
- **How it showed.** The first grade came back, and not the correction.
- **Cause.** A copy that has left hears of no undo, and passed on only its winner.
- **Fix.** It also passes on its best correction.
- **Test.** `4-an-undo-uncovers-a-correction-round-a-ring-after-the-visit`
