# A course got the corrected title of a deleted one

- **Found by** `one-database`.
- **How it showed.** It had taken that one's code.
- **Cause.** Two rows counted as having met if they had lived at the same time.
- **Fix.** Not if one got the other's name later.
- **Test.** `a-course-takes-no-title-from-a-deleted-one-on-a-ring`
