# An upsert of a held own row erased its other values

**Found by** a test run of a term's work.

**How it showed.** North's own student was held for a `UNIQUE` address. The upsert that corrected the address made her name NULL at every peer.

**Cause.** The row does not show, so the upsert was an insert, which overrides the own values that are held.

**Fix.** Such an upsert enters the held values again in the columns that it does not name. An update or a delete of the row is still a 409, as for any row that a read does not show.

**Cost.** It is a new row for other peers' patches, which are orphaned.

**Test.** `2-an-upsert-corrects-an-own-row-that-is-held`.
