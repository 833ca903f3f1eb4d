# An expression was computed from a value that had lost

**Found by** the test run of SQL and expressions.

**How it showed.** Two origins gave a relay (8, 8) and (2, 1), and the peer behind it showed a total of 10. A grade of 9 lost to a 3, and the peer behind still showed "cum laude".

**Cause.** A carrier is not tested, so that a relay's ranks do not overrule those behind it. In a sum, the losing carrier met the winner of the other cell. Where a `CASE` made NULL of the winner, the loser's result beat that NULL.

**Fix.** The carrier is tested too if the expression has several inputs or mentions NULL (`Rule.Cell.needsWinner`).

**Cost.** Such a value follows the relay's ranks. While a distrusted value wins at the relay, a peer that distrusts it has no result at all, as with a filter.

**Test.** `5-an-expression-is-computed-from-winners`.
