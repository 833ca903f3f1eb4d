# Which changes need `--drop-rows`

**The problem.** An operator removed the mappings of a laptop that had been handed back. `apply` said "Rows may change", and the
campus lost the laptop's exams and corrections. Only the removal of a peer was refused.

**The invariant.** Without the option, whatever a mapping gave is still given by some mapping, and is still trusted.

| option | why not, or why |
|---|---|
| Refuse when a mapping's name is gone | The same grades go if the mapping keeps its name and gains `FALSE`, loses a column or gets another target. And a mere renaming would be refused |
| Refuse every change of a mapping | Carrying one more column is the commonest change. An operator who must pass `--drop-rows` for that will pass it always |
| Ask the peers which rows would go | Exact for those that answer, but laptops and peers that run from bundles do not, and rows come between the question and the change |
| **Prove from the definitions that nothing goes, and refuse in doubt** | Chosen. It needs no peer, and errs only by asking |

The proof is the usual one for conjunctive queries (`Coverage`): lay each atom of a new body on one of the old, and see whether the new conditions
follow from the old. `Implication` decides that for equal conditions, and for any logic over comparisons of one variable with constants. There only the order of the constants
matters, so it numbers them 1, 3, 5 and tries 0 to 6, NULL and a placeholder. It takes every type as dense, so it asks when `g > 4` on integers becomes `g >= 5`.
Nor does it see that two new mappings with `g < 5` and `g >= 5` make one old one.

A key must stay the same expression, since corrections stay with the old key. Another column may be computed anew if it reads all that it read, so a new scale passes.
That was too little: `CASE WHEN g > 8 THEN g END` reads the grade, and takes most grades away. So a new formula may also have no NULL in it, and read no further column that may be NULL.

**Left out on purpose.** A new constraint hides rows, but lists their transactions as held. A new rank hides a value, which `why` still shows.
Granting `accept_deletes` anew carries out deletes that somebody has entered.
