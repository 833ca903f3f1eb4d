# A refusal quoted a column that its reader may not see

**Found by** a tester who had not written the code.

**Seen.** A clerk who may read only names undid a correction of one. The refusal named the row by its whole `UNIQUE` rule, with the date of birth.

**Cause.** Messages were texts, and a list of codes said which of them were harmless. Two of those codes later got messages that quote more than the request.

**Fix.** The list is gone. A person hears a message only if it is a `Phrase`: a constant pattern, names, and cells that carry their column. `Redaction` leaves out each cell that she may not read. Any other message, as a new one is by default, becomes the meaning of its code.

**Test.** `RefusalsOfClerksTest`.
