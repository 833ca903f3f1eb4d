# An undone code never came to rest

**Found by** `one-database`.

**How it showed.** In a triangle the exam moved to and fro until the chase was stopped.

**Cause.** A ghost of the exam went on returning the new code, since ghosts dropped only undone corrections, and this was its course's own update.

**Fix.** They drop undone names too.

**Test.** The history `an-undone-code-comes-to-rest-in-a-triangle`.
