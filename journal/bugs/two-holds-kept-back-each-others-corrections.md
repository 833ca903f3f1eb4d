# Two holds kept back each other's corrections

**Seen.** Under `strict_order`, north enters two bad grades, T1 and T2, and corrects them in T3 and T4. If all four came together, they showed.
One at a time, all stayed held. Two random networks found it as holds that depend on the order of arrival.

**Cause.** After T3, T2 is held for its value, T3 behind T2, and so T1 for want of T3. T4 touched only T2's row, and tried only T2 again, which was then behind T1.
A hold's footprint must cover all that decided it, and T1's lacked T2's fault.

**Fix.** An origin's first hold takes over the footprints of its later ones that the trial had held sooner, for faults of their own. Taking those of all later ones
was not tried: each edit of a queued row would try the whole queue again.

**Test.** `scenarios/2-strict-order-lifts-when-two-bad-grades-are-corrected-in-turn.scenario`.

**Found beside it.** A delete of a row whose insert is held ended the old row that a hold keeps under that key, one route at a time. Ending all its copies at once
would also have been whole, but promise 2 keeps the old values, so the delete now waits. So does an own update whose insert is held while another peer gives the row too.

**Not mended.** Some matches of a gathered row are counted without saying which they are. With one shown, one held and one ended, the reader cannot tell which has ended,
and takes it for the shown one. A delete is then held without need, for the sake of the parent.
