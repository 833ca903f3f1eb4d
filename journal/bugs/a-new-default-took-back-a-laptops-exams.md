# A new default took back a laptop's exams

**Found by** a tester who had not written the code. After `apply` of another `DEFAULT`, exams that a limited laptop had entered left the campus as `forbidden`.

**Cause.** Each edition had all of a laptop's transactions judged again, and an insert was filled with today's defaults.

**Fix.** An acceptance is logged and final, and an insert is judged with the defaults that it carries. See [Verdicts on laptops](../verdicts-on-laptops.md).

**Test.** `AcceptedEditsTest.notANewDefault`.
