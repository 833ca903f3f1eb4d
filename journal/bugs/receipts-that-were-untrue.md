# Receipts and `arrived` said what was not so

**Found by.** The test run of the API, and the second test run of the clients.

**Symptom.** A filled id "had arrived" at a peer that lacked it. A delete was "still to come" for ever where its row had gone before. A correction was `shown` although its row was deleted there, was waiting for a peer, or had been taken back by a change of definition. A value that had lost to one whose delete was held was `shown` too.

**Cause.** `shown` meant only that the transaction had had its turn and had touched a row. Recipients were found by the rules alone, which do not carry bindings, and any end counted. The quick test for a conflict looked at living derivations only.

**Fix.** A receipt looks at the fate of the row as well as of the value, and at whether all that came was withdrawn. A binding is passed to the neighbours that have had its placeholder. An end counts only if it is the first of some derivation. The quick test compares with what shows.


**Test.** `ReceiptsTest`.
