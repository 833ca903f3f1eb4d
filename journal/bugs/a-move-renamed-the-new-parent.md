# A move renamed the new parent

**Found by** the test run of a registrar's term.

**How it showed.** South typed "Law" into a student's placeholder department, and later moved her to Art. Art was renamed Law for all its students.

**Invariant.** Two placeholders are the same only where the mappings and keys imply it.

**Cause.** A real value in a cell that holds a linked placeholder says what that stands for. The update was taken so although the placeholder was already known to be Law, and the typed name went along. An id that had been filled in could be displaced in the same way.

| option | outcome |
|---|---|
| Override the placeholder in the cell | A marker does not travel, so every other peer would still bind it. On paper |
| No value that replaces a real one is evidence | Correcting a first answer, or any update at a peer upstream, would bring the placeholder parent back. On paper |
| **The author's peer says which it is** | Taken: `log.Moves` logs the value as a move, and a move is no evidence anywhere |

**Cost.** One more kind of log entry. Moves that were logged before keep their effect. A real value that another campus enters without having seen the parent still binds it, as promised.

**Tests.** `4-a-move-renames-no-department` and `4-a-move-leaves-a-named-placeholder-parent-behind`.
