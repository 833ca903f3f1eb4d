# Stale references beside the one that counts

**Found by** a tester who read the fixes of other shapes.

**How it showed.** A new number brought back a host's move that home had replaced. A changed programme left a programme that nobody had entered.

**Cause.** `Merge` let a move see a repeated parent that it had never replaced. And it dropped the filler of a reference only beside a real id, so the filler later got a parent of its own.

**Fix.** The move must be later than what it replaces, and any entered reference drops the filler.

**Tests.** `5-a-new-number-brings-no-replaced-reference-back`, `4-a-changed-programme-leaves-no-placeholder-programme`.
