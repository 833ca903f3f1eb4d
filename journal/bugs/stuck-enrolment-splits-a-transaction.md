# A stuck enrolment split its transaction

**Found by** the test run that checks clients' records.

**Seen.** With one campus offline, a transaction enrolled a student at a relay, entered her exam and posted a notice. A campus further on showed the notice,
held nothing, and got the exam when the absent campus returned.

**Cause.** A stuck routing row can let an older one through at a relay, and no scout has come for that yet. A peer waited for this only if the *same* transaction had
another routing row that had got further, which it counted from hints in the edits' tokens. Earlier transactions' rows were left out of that count.

**Fix.** A peer always waits for a row that may let another through to it, within the origin's bounds, and a reliance on such a row always matters. The hints, and the class that made them, are gone.
Tokens of old log entries keep theirs.

**Cost.** A transaction with a stuck enrolment is held at more peers where its origin cannot give bounds, as for a student whom two campuses have enrolled.

**Test.** `scenarios/2-a-stuck-enrolment-lets-an-older-one-through.scenario`.
