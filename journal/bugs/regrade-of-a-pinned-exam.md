# A regrade was lost after a swap of codes, while the exam's author was away

- **Found by** `one-database`.
- **How it showed.** It showed until the author was back.
- **Cause.** It was stored only under a spelling of the key that the author's answer then replaced.
- **Fix.** It is also stored with the row.
- **Test.** `a-regrade-follows-swapped-codes-while-its-author-is-away`
