# A campus held its own new code, for a term that it had borrowed

**Found by** a study's random terms, as the one history in 300 that its cure of nested ids broke.

**Cause.** An own exam keeps a parent that is gathered from further on, since the exam does not count that parent as its home. Each head of a mapping decided this by itself: the grade forgot the term's home, and its registration did not. The term was then kept only by a third campus's echo of the registration, which lasted by an accident of ages, and ended with the new code.

**Fix.** All heads of a mapping decide alike (`Provenance.joinParent`).

**Test.** `scenarios/nested/an-own-exam-keeps-a-borrowed-term-through-a-new-code`.
