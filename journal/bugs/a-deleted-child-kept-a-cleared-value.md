# A deleted child kept its parent's cleared value

**Found by** a tester who read the fixes of other shapes.

**How it showed.** A section's room was cleared, and stayed at one campus of a triangle.

**Cause.** The ghost of a deleted registration repeated its section as that was at its last moment.

**Fix.** `Ghosts` mutes a value that the living parent no longer has.

**Tests.** `4-a-deleted-registration-keeps-no-cleared-room`.
