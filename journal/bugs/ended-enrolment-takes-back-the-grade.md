# The end of an enrolment took the host's grade out of the home record

**Found by** the tester of plain use.

**How it showed.** South corrected a visitor's grade from 2 to 8, and north showed it. North ended the enrolment, and was back at 2. Nothing was listed.

**Cause.** A patch travels without its own row's existence, but it needed that of every other atom. The way back joined south's student, which had gone with the enrolment.

**Fix.** `plan.PatchRules` adds a rule for patches alone, without the parents that a `NOT NULL` foreign key implies and from which the cell takes nothing. A guard, such as an approval, stays in it.

**What failed.** Making the read optional within the rule would not do: a parent that has ended moves to the archive, and the join then finds no row at all.

**Cost.** Such a patch is sent by both rules.

**Test.** `4-a-grade-stays-at-home-when-the-enrolment-ends`.
