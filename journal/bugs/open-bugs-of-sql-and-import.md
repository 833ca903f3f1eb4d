# Open bugs of `sql` and `import`

**Found by** the test run of clients. Both have been [fixed since](../around-the-core.md), and their tests are in `OldExportsTest` and `DatesAndOffsetsTest`.

| what happens | cause | test |
|---|---|---|
| `import --upsert` refuses an untouched export once a placeholder in a reference of several columns has got its id | `Upserts` sends only the cell that differs, and `Editor.withParentsOfToday` takes the reference's other columns from their defaults. It should take them from the row; to send them would enter them as the peer's own values | `anOldExportFollowsAnIdInACompositeReference` |
| `born = '2001-03-04T00:00:00+01:00'` does not find 4 March, as PostgreSQL does | `Literals.typeBeside` reads a constant with a time of day in UTC as a timestamp | `aDateEqualsItsLocalMidnight` |
