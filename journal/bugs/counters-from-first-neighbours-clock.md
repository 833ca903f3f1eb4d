# Message numbers and versions of ends went back in a recovery

**Found by.** The test run of backups, and the test run of power cuts and starts

**How it showed.** After two neighbours had recovered together, or one had first met a new laptop, later transactions showed in half, and rows of a
mapping that was put back stayed dead downstream.

**Cause.** The counts went on from the clock of the first neighbour to greet, which is 0 on an empty disk. Multiplying a clock beyond the year 2255
overflowed.

**Tried.** Raising the counts at each greeting was dropped on paper: ends issued between two greetings would pass for those of an earlier life, and be
lifted.

**Fix.** A life is numbered from the peer's own time of day, capped at the year 2200, and beyond all that the old disk had counted. Greetings quote
the life. If a neighbour has seen a later one, the peer starts over beyond it.

**Test.** `NewLifeTest.countsGoOnWhoeverGreetsFirstAndWhateverTheClockSays`
