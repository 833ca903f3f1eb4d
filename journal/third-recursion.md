# Recursion: giving what the textbook chase gives

**Problem.** The meaning takes a row that comes back to its table for an echo. That is right for grades and wrong for a closure, such as prerequisites of prerequisites.
The first prototype lost such rows, took combinations back by counting to depth 110, and never unified placeholders in cells. No scenario showed it. A comparison with a standard chase on random rules did.

All figures are the prototype's (1a4796ea, `CHASE.md`), from single runs.

| equal to the standard chase, of 200 seeds from 5000 | second core | first prototype | with deductions |
|---|---|---|---|
| plain rules | 200 | 149 | 200 |
| `--invent` | 171 | 151 | 200 |
| `--invent --targets 2` | 171 | 158 | 199 |
| `--invent --keys --uniques` | 178 | 144 | 199 |

Most of the second core's misses were only needless reports of a stopped chase.

## The choice

The definition says which heads can find new rows. Their matches are *deductions*: never returns, and one deeper than what they read. When one is taken back, deeper ones wait until all that rested on it has gone, so no rows are left holding each other up.
Grading week has no such head, and its cost did not move: 9.59 puts and 1,267 bytes for a row.

Between peers, depth was not enough. This is the delete of one of 8 edges, in an equivalence that two peers close:

| option | sent |
|---|---|
| Wait by depth, with 32 premises in each claim | Not ended in 20 s |
| Also send losses first | 253 kB |
| **Also send no gains until a lull, and drop the premises** | 49 kB |

- An invention is named by the key that it shares, and not by its row. That took `keys:1000` from 6.5 to 0.7 s.
- Gathering the mentions of a placeholder mended one scenario for 10% more bytes. A flag does the same.
- A path of 300 edges closes in 4.5 s, and a delete takes 1.4 s. The second core stopped at 251 edges.

## What it costs

- Depth ends at 940, and status says so.
- Rules that could invent without end are cut after one generation, even where these rows would have ended.
- A head is not tested for being satisfied already, so a threefold self-join over inventions had not ended after 45 s.
- A computed key that comes back stays an echo. Otherwise `upper(code)` would double every course.
- An equality could still support itself, which got [a rule of its own](third-equalities.md).
