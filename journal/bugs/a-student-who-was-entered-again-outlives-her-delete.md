# A student who was entered again outlives her delete

**Found by** `properties`, in 7 of 120 seeds of two networks.

**How it showed.** One campus deletes its copy of a student and enters her again. Home's delete of her then only withdraws its id. A later name can also miss the second campus.

**Cause.** The first follows from the rule that deleting an own id keeps a row that mappings give. The second is not traced.

**Fix.** None yet.

**Test.** `PropertiesTest` on `lab/open-networks`, expected to fail
