# A deleted course came back as a placeholder

**Found by** the property tests, in 17 of 150 runs of two campuses with surrogate ids.

**How it showed.** South deleted a course of its own, which north sends too. The cascade hid north's exams, and the course stayed, under a placeholder.

**Cause.** Deleting an own row withdraws its real id, and what has come under a placeholder then goes back to that, as promised. That left a parent whose children the same delete had taken.

**Fix.** If an `ON DELETE` action changes a child that had the id by a binding, the delete is meant for all that it showed, and overrides the derived row too. Overriding it always would break the promise that a placeholder comes back.

**Tests.** `3-a-deleted-course-leaves-no-placeholder-behind` and `3-a-delete-that-frees-its-children-leaves-no-placeholder`.
