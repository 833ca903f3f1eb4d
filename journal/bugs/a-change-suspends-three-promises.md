# A change of definition suspends three promises (open)

**Found by** reading the limits of a change against the promises. The cures were weighed on paper, and none was built.

| what happens | a cure | what stands in its way |
|---|---|---|
| An old transaction whose rows take two links comes in two steps | One queue for all of a peer's links, with each instalment under one repair | The slowest link would set the pace of all, and an absent neighbour would stop the change. Rows that two peers send anew would still come apart |
| Neighbours with different definitions exchange nothing | Compare only the rules of the link | Names of placeholders, who must wait for a claim and which origins may come all follow from the whole definition. Each would have to be shown equal, or a row is misread for good |
| A peer checks all its rows for a new constraint before it answers | Check them in the background under the old one, and switch in one step | Until then the old definition would be in force at a peer that its neighbours take to have the new one. Admission would have to keep two sets of holds |

The second and the third only make somebody wait. The first is a wrong read for as long as the change is followed.

**Test.** `OpenChangesTest`, expected to fail.
