# Two cores side by side

## The problem
The [third core](third-core.md) began as a prototype that had replaced the second in place, and had deleted receipts, conflicts, upgrades and every test to get going. Users need a main branch that works all along.

## Options

| option | for | against |
|---|---|---|
| Replace in place, on a branch | No seam | Nothing lands until all of it works. The second core was made so, and met 300 processes too late |
| A key in the network's folder | It is plainly "for a whole network" | It would be a released option of the definition, for something that is to vanish. Every test and script that writes a network would have to learn it |
| A parameter through the host and the lab | No global state | It passes through the command line, the folder's label, the link's greeting, backups and the simulator, and must come out again |
| **An environment variable, `CROSSWALK_CORE`** | Every peer that `up` starts inherits it. So each black-box test, lab command and black-box script runs on either core unchanged | It is global in a JVM, so one test cannot have both without saying so |

## The choice
`engine.Engine` is the interface, and `cores.CoreKind` makes the choice: the engine, the marks on a restored store, and the format's number. The third core's format is 1000, for data and for links.
So a peer refuses the other core's folder and neighbours with the usual messages, and a network cannot be mixed by mistake. That number is not released, and nothing will ever migrate it.

The build runs the tests twice. The second pass has the variable set, and takes the classes that are tagged `third` or `both`. A scenario says for each core whether it falls short.
Where the two cores rightly differ, the scenario has the third's result, and is a known gap of the second.

## What was left out of the prototype's host
The prototype also had a log written past the page cache into recycled segments, a parsed definition that `up` hands to its peers, and SQLite copies that are synced in pieces. Each would change the released product's write path or start,
and none had met a power cut. They wait until the core is right.

## What goes with the second core
`cores`, the tags and the second pass, the line `third core gap`, and the casts to `SecondEngine`.
