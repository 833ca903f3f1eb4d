# Kept rows came back after a drop

**Found by** a tester who had not written the code.

**How it showed.** A mapping was kept, put back and dropped. Deleted rows and old grades returned for good.

**Cause.** The kept text went on freezing its claims whenever no text of its number ran.

**Fix.** It stops doing so once it is put back, and is dropped with its successors.

**Test.** Two in `KeptRowsTest`, and `WrongRowsTest` for a store that has such rows.
