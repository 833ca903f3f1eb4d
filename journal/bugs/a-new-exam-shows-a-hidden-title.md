# Open: an own exam shows a title that is still hidden

**Found by** a tester who had not written the code, at the peer beyond a relay, and by a search for that case at the relay itself.

**How it showed.** A course's new title was fanning out to its exams. One more exam showed with the new title, beside the others with the old one.

**Beyond the relay** it repeats on 5f680421, and no longer does. Nor did it in some 160 plays with ids, flat exams, a way back, and other authors and delays.

**Cause of what is left.** A peer's own mappings read hidden values too, and what they make of an own edit shows at once. `Arrival.owner` leaves a row to another wave only if that wave has inserted what the row is made from, and not if it has written a joined cell.

**Fix.** None was tried. The row would have to wait with the title, or show with the old one.

**Test.** `EditsAmidFanOutsTest`, whose case at the relay is expected to fail.
