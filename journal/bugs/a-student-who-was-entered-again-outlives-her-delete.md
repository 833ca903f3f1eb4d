# A student who was entered again outlives her delete

**Found by** `properties`, in 7 of 120 seeds of two networks.

**How it showed.** One campus deletes its copy of a student and enters her again. Home's delete of her then only withdraws its id. A later name can also miss the second campus.

**Cause.** The first is no bug: the other campus's insert supports her too, and a withdrawn id gives way to a placeholder. The judge had not known that. The second: the new row heard only what was said after the hidden one last left, and that leaves again whenever an exam stops asking for it.

**Fix.** It hears what was said since the delete.

**Test.** `4-a-student-who-was-entered-again-keeps-a-later-name`. `PropertiesTest` plays the ring.
