# Stories that 518cc288 got right, and that fail now

A regression is never marked as expected to fail, so these wait here and not among the scenarios. `bin/crosswalk-lab scenario journal/bugs/regressions` plays them. Each goes to `scenarios/` with its cure.
[What the fixes of cards broke](../what-the-fixes-of-cards-broke.md) and [what an author saw](../../what-an-author-saw.md) have those that are no scenario.

The changes that brought them were kept, because each had cured commoner losses on the same schemas.
