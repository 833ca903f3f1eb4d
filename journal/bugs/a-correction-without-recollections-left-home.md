# A correction that had logged nothing for its way back left home

**Found by** the test run of operations, and by the properties.

**How it showed.** A host with ids of its own had a visitor's grade corrected, and home showed it. When the enrolment ended, home had the old grade again, and nothing said so.
The correction was older than the upgrade or than the mapping back, or was made at a third campus. A corrected title went the same way in all but 1,000 exams, in an exam that came later, and after its course got another id.

**Cause.** The way back reads cells that end with the enrolment. They were logged only by the commit of the patch, at its own peer, by the rules of that day.

**Fix.** The peer that has the rule logs what is lacking, by itself. [The options](../late-recollections.md) are in the journal.

**Cost.** A peer's log has transactions that no client has asked for. They change no row there, but count in `on_one_disk`, and can be listed as waiting.
A relayed correction is safe at home one transaction of the host later. If the enrolment ends in between, home shows the old grade until that has come.

**Tests.** `4-a-grade-from-a-third-campus-stays-at-home`, `4-a-grade-from-a-third-campus-reaches-home-after-the-enrolment`, `4-a-corrected-title-stays-in-an-exam-that-came-later`, `LateWayBackTest`.
