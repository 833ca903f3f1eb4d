# An upsert was refused for a parent that had got its id

**Found by.** The test run of the clients.

**Symptom.** An export had a placeholder in a foreign key. Once that was filled in, `import --upsert` of the file said that the parent would not exist.

**Cause.** An upsert resolved placeholders in its key alone.

**Fix.** It also resolves those by which it refers to a parent's key, for new rows too.

**Test.** `ImportEchoTest`.
