# The old name of a renamed term came back at its own campus

**Found by** a reviewer, who gave only the outline. Of 234 generated variants 39 failed, and ddbad5c7 passes 24 of those.

**How it showed.** A term's name is part of the keys of offerings and of exams, with mappings both ways. After a new name its campus had both terms, or a host held the new name.

**Cause.** There were three, all where a column is part of two foreign keys, at one campus or at two.

- The column names both parents. A term that is only gathered has the births of its members, so the offering's birth found the term's ghost, and the exam followed that back to the old name.
- A composite reference was followed only if all its columns named just the same parents.
- A cascade at another campus names the parent of that campus's foreign key, and so hid the exam's own.

**Fix.** In `Referents`, no reference names a row that is only gathered. A composite one means the parent that all its columns name, but for those that only a cascade has written.

**Test.** `scenarios/nested/a-term-in-two-foreign-keys-*` and `a-hosts-exam-follows-a-term-that-is-renamed-twice`.
