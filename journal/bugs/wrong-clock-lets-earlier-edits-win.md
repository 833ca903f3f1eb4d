# One wrong clock let earlier edits beat later ones

**Found by** the tester of field laptops.

**Seen.** After one edit at a laptop whose clock was a year ahead, a grade that south had set ten seconds earlier beat north's correction.

**Cause.** A stamp must follow all that its peer has heard of, so every clock went a year ahead. From there a clock only counted edits, and the busier peer won. Each peer's first stamp also leapt ahead at random,
by up to 18 minutes, which keeps an old copy of a disk from using a stamp again.

**Fix.** A clock that is over an hour ahead of the time of day goes on by the process's steady time, and takes its leap at once, so that the neighbours hear of it before any edit.
Keeping an offset from the time of day was not tried: a slow clock that is put right would then become a fast one.

**Left.** Stamps stay a year ahead. Time in which a peer is stopped does not count, and one that starts offline leaps unheard, so its edits can still win or lose wrongly until it connects.

**Test.** `scenarios/5-a-clock-that-was-ahead-lets-no-earlier-edit-win.scenario`.
