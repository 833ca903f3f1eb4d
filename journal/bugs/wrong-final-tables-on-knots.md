# Wrong final tables where values name their own placeholders

**Found by** the simulator, in five of 100,000 networks.

**Seen.** The network came to rest on other rows than the reference's. The shrunk cases feed invented or converted values back into the `UNIQUE` column that names an id, and have thousands of derivations.

**Causes.** Two, found by comparing the facts and verdicts of the engine with the reference's phase by phase, and looking only at the first phase that differed.

- A verdict leaves out the *equal copy* of a value, which has fewer conversions and would otherwise always beat it. Without that copy a third one stood, with another value, and won. But the engine, and for the most part the reference,
  never derive such a copy, since it cannot stand. So the meaning depended on whether it had been derived. Now the copies that do not stand beside an equal copy are left out with it.
- The last resort between two bindings is the lower value, and then its text. The engine compared Java's `toString`, which puts the decimal 2.0 before the integer 2.

The first guess for the former was that a worse copy *passes* for a phase. It never does, and so these cures missed:

| tried | result |
|---|---|
| Leave out no worse copy | Mends one case, and makes three of eleven known seeds too slow. |
| Leave out none that has another value, in a row with a placeholder in its key | Mends the same case, and not the others. |
| Leave out none that has another value and a pass that has not stopped | Mends nothing. |
| Archive only what is stable | A ring of campuses (seed 300076183) passes, probably by its timing, and `FlatCostsTest` measures 11 and 15 times the bytes for four times the edits. That seed passes today without it, untraced. |

**Cost.** The meaning changes for such knots, so stored verdicts are given again after an upgrade.

**Tests.** The kept cases `an-equal-copy-hides-its-worse-copies` and `values-on-a-cycle-rename-their-own-placeholder`.
