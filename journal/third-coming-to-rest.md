# Making each transaction come to rest

**Problem.** Replay runs the meaning on whatever part of the logs a peer has. So each transaction must end on every subset of them, and not only on the whole. The prototype with the plain meaning (2f8cd2bb) had shown that.
These are the trials with the full meaning (1a4796ea, `DESIGN.md`), on `serial` and the scenarios.

| tried | what happened | kept |
|---|---|---|
| A peer's own rules and its mappings to others run in the same round | A corrected code oscillated. For one round, returns saw the new code without the id that it names | A hop has four rounds, and mappings to others run in the last |
| Which row a name stands for is decided in each round | It oscillated between a campus and its laptop | A decision stands for its transaction |
| A speaker freezes after 12 changes of any kind | Rows that supported each other stayed for good | Only taking a claim back counts, eight times at most. Growing deeper does not |
| Five times, with a wait from the first | 5 runaways in 200 seeds | Not kept |
| Depth alone ends guards that support each other | Two of three runaways in 80 seeds were counting to 110 | A support lists the guard rows that it could come to support |
| All of a wave's messages are stored before any speaker runs | The same 3 runaways in 80 | Kept, with no gain shown |
| A copy is never read for a column that it has been in | A corrected faculty stopped one hop short | Only gathered rows and parents test that |
| An id follows any copy whose key changes | One section got two ids | A computed name does not move it |
| No blank is gathered | A head's own invention became NULL, in 2 of 60 seeds of `chase` | Only a child's blank is dropped |

These bounds limit one timeline. How often speculation rewrites it is a matter of [pacing](third-pacing.md).

## Saying so

Each bound reports a stopped chase, and so does a row that would come home under another key. The status used to give only the mapping's name, which told a registrar neither whether anything was lost nor what to do. It now says both.

To see whether it cries wolf, the status was read after each sentence of each scenario, at 5f680421 under seed 0. 29 scenarios ever reported a stop.

| scenarios | what was withheld |
|---|---|
| 23 | A row that a standard chase would have added |
| 5 | The row under a mistyped code, and only until the code's undo had gone round |
| 1 | A reference that flips eight times after both campuses have renamed a course and one has renumbered it. The tables are right, so the fault is the flipping and not the report |
