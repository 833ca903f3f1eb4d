# A code that one route corrected gave one course or two

**Found by** `one-database`.

**How it showed.** At the end of a diamond that depended on the network's key.

**Cause.** Whether the row had left its old code was judged by its first support alone, whose place depends on a hash.

**Fix.** Any source that has moved it counts.

**Test.** The history `a-code-that-one-route-corrects-leaves-one-course`.
