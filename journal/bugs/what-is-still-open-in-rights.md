# What is still open in rights

The random judge found the first, a test the second, and reading the others.

| what goes wrong | cause, and what was weighed | test that is expected to fail |
|---|---|---|
| A laptop takes an edit that its campus then refuses, where the campus ranks a rival value of the right's column higher | The laptop gets both values, and has no ranks. Accepting the edit would change a row that the campus shows outside the right. Give the laptop its campus's ranks | `AcceptedEditsTest` |
| A refused student does not come in under a free number while a refused exam refers to her outside its key | Her new key updates the exam, and that builds on its refused insert. Delete the exam, and enter it again | `RefusedDeleteTest` |
| A retired peer that is put back is sent what came and went meanwhile | Its mappings get no break, which would take the old values from under its holds | `RemovedByAnEditionTest` |
| A new mapping sends former values, if its source's clock is ahead and it loses its disk before it has the edition | A recovery cannot tell which logged stamps came before the edition. Starting after all of them would cut the past of a peer that had taken it | `AddedByAnEditionTest` |
| A neighbour with altered code can give a value to any placeholder, and write in the name of any origin that feeds it | Values are not signed. An honest relay tells of any placeholder that it has passed on, and no narrower check was tried | `FrameChecksTest`. `ImpostorTest.aRelayCanInventRowsOfAnOriginThatFeedsIt` shows the second |
| A laptop with altered files goes on changing a row that it was once sent | [No campus can tell](../rights-of-laptops.md#what-no-campus-can-tell) that from honest work offline | `RowsThatHaveLeftTest` |
