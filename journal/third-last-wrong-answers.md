# The wrong answers and leaks that format 11 still had

## Tables

| how it showed | cause | rule |
|---|---|---|
| The engines lacked a return that the sequential run had | Two states looked alike, although a rule asks whether a support has members | They differ |
| An acknowledged edit did not show, in three seeds | The last check excused each cell that can hold a placeholder, and each peer with a mapping of its own | Only a later edit, or a mapping that writes that table, excuses one |
| An upsert's value became a placeholder | It was logged as it was spelled, and the binding went | It is logged as typed |
| A row outlasted its source in a recursion | An equality watched only the shallowest of all its supports | It watches each side |
| A recursion stopped, or lacked a row | A match lost the placeholder that it had joined by; a head was taken for a copy | Such a placeholder can be bound; such a head deduces |
| Status reported a stopped chase for good | A returned name's echo replaced the reference by which it stood | The echo still says who chose the parent |
| A corrected grade was gone until the host came back | A row whose key had been corrected counted as gone since then | It has shown until it moves on |

Of nine known seeds of `chase`, 70930, 71732 and 90210 are left. In the last, the facts have no solution for a while, and a hold outlasts that.

We read 14 failures of `properties`, from 4,400 seeds. One was a plain fault, and is mended: a deleted copy stayed in an own row after an undo.
In seven a loser showed when the winner's row was deleted, behind a row that the judge cannot see. It now accepts that. The others delete a copy and use its key again, clear a correction, or have an undo refused.

## Leaks

**One mapping in place of several.** We had written that one text cannot select the union of several. It need not: two versions of one mapping can run side by side, and a speaker joins their claims anyway. The fix only deletes a special case.

**An id after its row has left.** [We had kept promise 3 against promise 1](third-last-leaks.md). But a neighbour that has the row's `UNIQUE` values binds the placeholder by itself when the real row is selected. So only one without them is still told.
Telling nobody fails just one scenario, `3-an-edit-further-on-follows-the-real-id`.

## Runaways are mostly notices

The kB that `serial --edits 100 --runaway-kb 100` sent, by section:

| seed | all | messages | pages and answers | changes |
|---|---|---|---|---|
| 80279 | 5,969 | 668 | 4,724 | 5,775 |
| 80290 | 3,534 | 572 | 2,672 | 6,302 |
| 80160 | 3,506 | 1,209 | 1,733 | 12,015 |
| 80280 | 2,569 | 1,362 | 655 | 10,227 |
| 7001 | 2,006 | 645 | 1,022 | 7,354 |
| 7815 | 1,673 | 326 | 1,211 | 3,859 |

Thirteen of 16 known seeds came to rest within 200 s. So did 30011 in a longer run, after 4,310 kB; we did not wait for 61127 and 80185. In those three, 44% of the processor went to speakers and 41% to preparing steps of waves that rewrite the same few rows.

| trial on five seeds, not kept | result |
|---|---|
| Repeat a long answer after up to 4 s, by its size | 17 to 43% fewer bytes in four, and 6% more in one. Holds would lift later |
| Deflate frames over 1,000 bytes | A further factor of 1.5 to 5. It hides the bytes, and keeps the work |

The likely cure is to cancel a queued change against its retraction while a link is stuck, so that neither gets a notice or is sent. That is not built.
