# A swap of numbers beside a delete took two exams

**Found by** a tester who had not written the code.

**How it showed.** Only one was named. An exam in a course that replaced another under its code was likewise never entered.

**Cause.** `Mergers` took two rows for one if they had the same name at any time in a transaction.

**Fix.** Only the names and keys at its end count. See [when two rows are one](../when-two-rows-are-one.md).

**Test.** `lab/histories/a-swap-of-numbers-beside-a-delete-takes-one-exam.history`
