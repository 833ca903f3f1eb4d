# Steps of any size

**Problem.** A step had all its rows in the heap, at 3 to 6 kB each, and each long text several times. Whatever made one too large was still due after the restart, so the peer died for good.
It took no large transaction: a laptop's backlog, a recovery, or one edit of a text that 10,000 rows repeat.

Only the options in bold were built. The others were dropped by reasoning.

## Smaller steps

| option | outcome |
|---|---|
| The receiver shows some of what is due, and the rest in the next turn | Wrong for stable transactions. Their reliances have left the board, and later work takes them for granted, so the receiver cannot tell which sets are whole. |
| It keeps them unstable by claims on itself | A laptop must not, since nobody waits for it. It would not help with one heavy transaction either. |
| A laptop goes by the order of its messages | A transaction may rely on one whose message comes later. |
| **Its campus tells it the stable marks of earlier moments** | Each is a state that the board really had. The backlog has to leave in the order in which it was made, or one origin's half would pile up hidden. |
| **A recovery opens rows only by its walk** | The walk was there, but the first decision had admitted the whole supply before it. |

The marks first came only as often as they are gossiped, which gave a piece of 750 of 1,000 rows in `BoundedPagesTest`. The campus now advances its own mark when it notes them.
An origin's mark stands still while it has anything stuck, so during another peer's outage the laptop's backlog is again one step.

## One step in many writes

So some steps cannot be cut. Those are admitted in pieces of rows, as a recovery's walk does, and holds come and go between the pieces.

| option | outcome |
|---|---|
| A piece in each turn | A late part could arrive between two pieces, and hide the rest of its transaction. Edits and reads of the engine would each have to wait for the end anyway. |
| **All pieces in one turn, each written and dropped from the heap** | Nothing else runs, so it is the long turn that it was. The list of rows is on disk, and the next start finishes it. |
| Readers start over, as after a recovery | A stream would lose an allowed transaction to a 410. |
| Each piece's changes are a part of the step | A row that a later piece holds would be in the event twice, with a value that never showed. |
| **One record for each changed row, with a hash of what it showed before** | A later piece replaces it, or deletes it if the row is as it was. |

Parents first went before their children whatever happened to them. A cascade of 290,000 rows was then held from its first piece to its last, each of which tried all its rows so far, and had not ended after six minutes.
Now the rows that show come last, children first, and a piece is as large as what is held of its transaction.

With every step made in pieces of one to three rows, 4 of 800 seeds were wrong. Two of them fail without pieces too. The case of a third does so under other delays. The fourth has its wrong date in the rows before they are admitted, and also fails in a single piece.

## What is left

A trial still has all rows of a held transaction in the heap, and of all that `strict_order` ties to it. What exchange makes of one message within a peer, by its own mappings or by
bindings, is one write: it is not complete until the last row is done, and a crash must not leave half of it. A page of a supply is bounded by its own rows, and not by the texts that they are joined with. The transactions that do not show yet, and the keys of their rows, are in the heap too.
