# A number that is no key is filled in wrongly (open)

**Found by** the test run of clients, on real peers. d496f29 shows it too.

**How it shows.** Theses refer to a course by an invented `UNIQUE` number that is not its primary key. Filling that in is refused as `foreign_key`. With `ON UPDATE CASCADE` it goes through, and a thesis that moves takes the number to another course.

**Cause, as read.** `Editor` follows a fill only for a reference to the primary key. The cascade enters the number in each thesis, where it binds whatever placeholder comes later.

**Fix.** None has been tried.

**Test.** `3-a-number-that-is-referred-to-is-filled-in` and `3-a-filled-number-stays-with-its-course`, known gaps.
