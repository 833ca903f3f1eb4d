# A new code and a moved exam keep a peer busy (open)

**Found by** the test run of fixes, on real peers. It showed in 3 of 8 runs, and in none of 5 at d496f29.

**How it shows.** One transaction corrects the code of a course whose id was filled in, and moves an exam there. The peer still used a whole core 45 s later.

**Cause, as read.** Not traced. A bisection on one seed names a8ffbdde.

**Fix.** None has been tried.

**Test.** None, since its scenario does not end.
