# A NULL uncovered its author's earlier correction

- **Found by** `regrades`.
- **How it showed.** After a new number, home showed the old correction in place of the NULL.
- **Cause.** The match from before the new number kept the correction, since a later value stood above it there.
- **Fix.** What the row's heir has cleared goes from that match too.
- **Test.** `4-a-null-ends-a-beaten-correction-after-a-new-number`
