# The states of a wave

In the prototype, a wave's standing at a peer was five flags and its membership of four maps, in a class of 500 lines. Which combinations could
occur was written nowhere.

| option | |
|---|---|
| one type from arrival to the end, holds included | A wave has its turn once, but a transaction can be held and lifted for ever, and by a wave of another transaction. One type would have joined two jobs |
| one class for each state | The states differ in no data, only in what may follow |
| **an enum with its transitions, checked at each change** | `WaveState`. After `ADMITTED`, only a constraint can hold it |

"Ready" turned out to be no state: it is only true during one decision, and is now a local set. "Listed" is no state either. A wave stays listed from
when it is first parked until it is admitted, also while it is judged again, because its origin's later waves may have passed it.

The list itself lies in the store, and is read from there. So the reason can be worked out when somebody asks. That mended
`2-a-lost-disk-and-a-cut-further-on`: a change that has gone into a relay's repair waits for whatever that repair waits for, and names that peer.

`Reach` is made at the start, which costs about 0.2 s with 300 peers in a warm JVM. Made at the first notice, it would cost nothing in ordinary work, but every peer would
pay for it at the same moment, at the start of an outage.
