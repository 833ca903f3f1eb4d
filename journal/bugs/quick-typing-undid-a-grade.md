# Quick typing in the console undid a grade

**Found by** a tester who entered grades from the keyboard alone.

**Symptom.** Enter within 600 ms of a save was swallowed, so no editor opened. The next row's Tab landed on Undo, and a space in a course's code pressed it. The grade that had just been saved was gone.

**Cause.** The guard against a double Enter was only the trigger. Keys that were meant for a field reached the page whenever no field was open, also while a slow save was under way.

| option | verdict |
|---|---|
| Drop the guard for new rows | Kept, since an empty editor does no harm. Alone it leaves the slow save |
| Let Undo ask first | The same blind Enter or space would answer the question |
| Take Undo out of the order of Tab | Those who have no mouse could not undo, and other buttons would be hit |
| Keep the keys, and play them into the next editor | A refused save would get the next row's digits |
| **A letter or digit outside any field drops all keys until a pause, and the page says so** | Kept (`keys.js`) |

**Also mended.**

- Two Escapes could close the editor during a save. It opened itself again on `close`, but that event comes a task later, and the save could end in between. That was the rare failure of `theEditorStaysUntilItsAnswerHasCome`, by our reading of the code. The dialog now has `closedby="none"` meanwhile.
- `why` said that the last correction had replaced an own value, so the Undo beside 7, 9, 4 gave 9. It now names the first, whose undo is refused until the later ones are undone.
- Moving another campus's exam gave its home a second one unannounced. The editor asks first.
- A laptop that was back said "nothing left to do here" while its campus held one edit and another had lost. Each frame's header now counts the addressee's transactions that the sender holds, which costs a byte. A count of lost values in the status was not built: it would need an index that every edit pays for, and would never go back to 0. The browser remembers what it saved while a link was down, and asks for those receipts.
- History mixed the changes of two exams that had swapped keys, the Network page left out another peer's holds, and `why` named a campus that had only repeated a course's code.

**Test.** `ConsoleOfGradesTest`.
