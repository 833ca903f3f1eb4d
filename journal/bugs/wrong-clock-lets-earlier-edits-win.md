# One wrong clock let earlier edits beat later ones

**Found by** the test run of field laptops.

**Seen.** After one edit at a laptop whose clock was a year ahead, a grade that south had set ten seconds earlier beat north's correction.

**Cause.** A stamp must follow all that its peer has heard of, so every clock went a year ahead. From there a clock only counted edits, and the busier peer won. Each peer's first stamp also leapt ahead at random,
by up to 18 minutes, which keeps an old copy of a disk from using a stamp again.

**Tried, and undone.** A clock that was over an hour ahead of the time of day went on by the process's steady time, and took its leap at once, so that the neighbours heard of it before any edit.
Keeping an offset from the time of day was not tried: a slow clock that is put right would then become a fast one.

A peer cannot tell that from its own time of day being slow. The test run of records showed that a laptop which was a day behind, and only read, then pulled the campuses up to 18 minutes ahead for as long as it ran, with the same wrong winner.
That takes less than the old bug does, so the change was taken out.

**Mended.** The harm of that try was the leap, and running at full speed. A clock that is over a minute ahead now runs at *half* the speed of the steady clock.
A peer whose own time of day is slow therefore falls behind the others, and pulls nobody along. A lead also wears off, in twice its length.

| question | answer |
|---|---|
| What of the time between two runs? | The time of day is stored beside such a clock. The difference counts, up to 30 days, since somebody may have set it |
| What keeps an unnoticed old copy from a used stamp, without the long leap? | The clock has run on for the copy too, and each run leaps by up to 270 ms and draws one of 400 microseconds to begin at. A known restore still leaps, by up to 270 s |
| Why move the clock in every turn? | Once a second, a peer would add time from before it heard a later clock, and peers would drive each other on. It is written only with something else |

**Test.** `scenarios/5-a-clock-that-was-ahead-lets-no-earlier-edit-win.scenario`.
