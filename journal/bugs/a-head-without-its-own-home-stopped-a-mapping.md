# A head without a home of its own stopped a mapping

**Found by** `crosswalk-lab shapes`, seeds 883 and 426, as a regression of this round.

**How it showed.** The tables were right, and `status` named a mapping as stopped.

**Cause.** Since a support keeps a home for each body atom, a head may find homes in its table and none for its columns. It was then a return without an address. In seed 883 a joined exam was not noted as a home, since one for other columns was there. In seed 426 a prerequisite had come from only one of its two courses.

**Fix.** A parent is noted beside a home that gives only some columns. A gathered head whose table has only others' homes has not been there, and supports its row.

**Tests.** `a-resit-knows-the-home-of-an-exam-that-came-with-two-departments` and `a-flat-prerequisite-gives-the-course-that-has-no-home`.
