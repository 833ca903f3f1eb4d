# The end of an enrolment took the host's grade out of the home record

**Found by** the test run of plain use.

**How it showed.** South corrected a visitor's grade from 2 to 8, and north showed it. North ended the enrolment, and was back at 2. Nothing was listed.

**Cause.** A patch travels without its own row's existence, but it needed that of every other atom. The way back joined south's student, which had gone with the enrolment.

**Fix.** `plan.PatchRules` adds a rule for patches alone, without the parents that a `NOT NULL` foreign key implies and from which the cell takes nothing. A guard, such as an approval, stays in it.

That was not enough where the host has ids of its own. The way back then needs the student's number and the course's code, or a maximum, and those cells go too.
So a patch is logged with them (`log.Recollections`, `Entry.Kind.RECALLED`). They never show, no other rule reads them, and they pass only while the cell has no other value.

**Options.** Leaving those cells out of a patch's witness would make its life depend on the order of arrival. Taking the recalled value only once the derived one has ended would take the grade away while the host is offline.
So the rule for patches reads nothing but recalled values there, from the start.

**What failed.** Making the read optional within the rule would not do: a parent that has ended moves to the archive, and the join then finds no row at all.

**Cost.** Such a patch is sent by both rules, and the first correction under each parent logs a few more entries.

**Found later,** by the test run of operations: nothing was logged of a code whose origin any peer distrusted, even one with no mapping. It is logged now, and what is made of it is distrusted with that origin
(`4-a-grade-stays-at-home-though-a-peer-distrusts-that-campus`).

Nor was anything logged for a correction on the host's laptop, whose own rules recall nothing. A peer that copies its tables to a neighbour now logs what that one's rules recall, and sends it along
(`plan.Copies`, `4-a-grade-from-the-hosts-laptop-stays-at-home`).

For a correction that is older than the way back or the upgrade, or comes from a peer with another schema, [the host logs it later](a-correction-without-recollections-left-home.md).

**Tests.** `4-a-grade-stays-at-home-when-the-enrolment-ends`, `4-a-grade-stays-at-home-without-the-ids-that-named-it`.
