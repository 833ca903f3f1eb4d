# Open: a new code clashes with a hidden course

**Found by** `one-database`.

**How it showed.** On a ring, a campus filled a course's id, deleted it, and gave its code to a course of its own. That was held.

**Cause.** Probably the new course's echo counts as a later insert of the hidden one, which comes back with its filled id.

**Fix.** None yet.

**Test.** The history `a-course-takes-the-code-of-a-hidden-one-whose-id-was-filled` is a known gap.
