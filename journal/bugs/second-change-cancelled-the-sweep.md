# A second change left rows that the first had taken back

**Found by.** The test run of changes

**How it showed.** A link broke while a narrowed filter was followed, and an unrelated change came. The receiver kept the old rows for good.

**Cause.** The message that ends an inventory names its definition, and one of another definition is dropped, on the assumption that a new inventory
follows. That was only so if the link's rules had changed again.

**Fix.** A source that opens under another definition with that message still queued owes a new inventory.

**Test.** `SecondChangeTest`, which cuts the line at 300 moments
