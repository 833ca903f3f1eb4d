# An undo under a held delete never reached home

**Found by** the test run of clients.

**How it showed.** South's own exams kept a course whose end it held. It changed the title and undid that. North kept the undone title, or had NULL.

**Cause.** Such an exam is sent with what was recalled of its course. An edit of the course recalled the new value, and an undo recalled nothing.

**Fix.** Whenever a cell shows another value than was recalled last, whatever the reason, the peer recalls that by itself (`MissingRecollections.renew`). That also covers a parent that another peer renames.

**Cost.** The former title follows the undo in a step of its own.

**Tests.** `4-an-undo-under-a-held-delete-reaches-home`, `1-a-grade-stays-under-a-held-parent-that-was-renamed`, `HeldParentsTest`.
