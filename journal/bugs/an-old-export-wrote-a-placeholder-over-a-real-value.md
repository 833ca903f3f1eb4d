# An old export wrote a placeholder over a real value

**Found by** the test run of clients, once and by hand. An export had a placeholder for an exam's examiner. The real examiner came, and `import --upsert` of that file put the placeholder back. A scenario repeated it at once.

**Invariant.** In a cell, a real value beats a placeholder.

**Cause.** A local edit overrides whatever it saw, and an upsert wrote every cell that it named.

**Fix.** An upsert leaves a real value alone where it brings a placeholder. In a foreign key it does not, since a placeholder there names a parent. An `update` still does as it is told: ignoring a part of one would be an edit that is accepted and not made.

**Cost.** A real value can no longer be turned into a placeholder by an upsert.

**Test.** `scenarios/3-a-stale-placeholder-replaces-no-real-value.scenario`.
