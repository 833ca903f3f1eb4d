# A deleted row passed a later grade on to a limited laptop

**Found by** `crosswalk-lab rights --seed 30327`.

**How it showed.** A campus deleted its copy of an exam, and the student then left the faculty. A later grade of that exam was sent to the faculty's laptop, though it never showed there.

**Cause.** A deleted copy goes on passing corrections along the matches of its last moment, since that may be their way home.

**Fix.** A limited laptop has one neighbour, so no way leads through it. It is sent nothing that such a copy has heard after its delete (`News`).

**Test.** That seed in `SemesterTest`.
