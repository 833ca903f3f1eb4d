# A total that was typed downstream beat a later mark

**Found by** the properties.

**How it showed.** North and south exchange a total and its marks both ways, and south sends the total on. West typed a total, south then entered a mark, and west kept its own.

**Cause.** On the cycle the total keeps the source of the one mark that it can flow back into, so that it is known when it comes home. West compared that date with its own edit's.

**Fix.** In a column that is on no cycle, a value is as new as the latest edit that it was computed from.

**Not on the cycle.** There the old mark could win for a phase, come back under the new date, and replace a correction for good.

**Test.** `5-a-later-mark-replaces-a-total-that-was-typed-downstream`.
