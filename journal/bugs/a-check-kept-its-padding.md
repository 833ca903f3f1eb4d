# A check kept its padding

**Found by** a tester who had not written the code, by reading it.

**Cause.** `init` copied `CHECK (grade IN ('A ', 'B+'))` of a `char(2)` as it stood. A peer's texts are not padded, so it refused each A.

**Fix.** Such a constant loses its padding.

**Test.** `aCheckIsKept`, among the tests of dumps.
