# The oracle took a hidden namesake for another parent

**How it showed.** Seed 3088554 of `SimulationTest` failed after a change that only added a count to a frame. Edits are drawn from what a peer shows, so that gave the seed another history.

**Cause.** A peer entered a row under the key of one whose insert it held. `Foundlings` compared the row that readers see with the hidden one, found no common birth, and said that a child had passed from the one to the other. But rows with one key are one row, and the engine was right to hold nothing more.

**Fix.** The two are not told apart if they are one row in the tables with nothing hidden.
