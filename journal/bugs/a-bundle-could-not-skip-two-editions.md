# A bundle could not skip two editions

**Found by** a tester who had not written the code. South gained a NOT NULL column with a default, and then lost the default. North's bundle took both editions at once, and `apply` refused that and every later change as unsafe.

**Cause.** `apply` judged the net difference, which nobody had made.

**Fix.** Editions that come with the files have been judged where they were made. `Applied` judges only what differs from the last of them, and takes over their record of earlier defaults and retired peers too.

**Test.** `AppliedEditionsTest.aBundleMaySkipEditionsThatWouldBeUnsafeAsOne` and `anEditOnTopOfBroughtEditionsIsStillJudged`.
