# A new number took dates and credits from half a ring

**Found by** the final check of grading week with new numbers on 300 peers. It is a regression from f2393220, which only changed who speaks in which round.

**How it showed.** On a ring of six, grades go one way and corrections of the mark the other. After a new number at home, three campuses had placeholders for her dates and credits, for good. Nothing was held.

**Cause.** A new key is a delete and an insert of one birth, and a delete at the origin buries every copy of its insert. A campus with ids had the old copy buried. The new exam then came by the short way, before its student had come by the long one, and so followed her old id into the buried row. When it left again, that row still counted as deleted, so its end went out as a delete of the *new* insert. The next campus buried all its copies of that, among them the only one with dates and credits. Their sender had nothing new to say, and so never repeated it.

**Fix.** No delete is of an insert that its own transaction makes, so such an end buries nothing (`Transition.end`).

**Test.** `4-a-new-number-keeps-dates-and-credits-on-a-ring-of-six`, and `NewNumbersOnRingsTest`. Of its first 200 rings, 13 went wrong: ten by this, and three by [a mention](a-mention-became-an-entry-on-a-ring.md). None of 600 does now.
