# References to far lines refused an import

**Found by** importing large exports again.

**How it showed.** A table of over 100,000 rows could not be imported from its own export if an early row referred to a late one.

**Cause.** Batches followed the order of the file, and one had to reach the last line that it refers to.

**Fix.** In such a file each row waits for its parents (`ParentsFirst`). No line then marks how far the import has come, so it is resumed by `--upsert`. Over 100,000 rows in or below circles of references are still refused at once.

**Test.** `ImportChecksTest`.
