# A new number did not get round a ring

**Found by** `one-database`.

**How it showed.** The exam's author held it for good, or the chase was stopped.

**Cause.** A home that refers by ids has no cascade, so nothing told the relay that the exam's key was corrected. And an author that had followed passed the correction round again, where it became an echo.

**Fix.** Such a home passes its own new name on as a cascade. An author passes none on.

**Test.** The histories `a-new-number-goes-round-a-ring-from-a-home-with-ids` and `a-swap-comes-to-rest-on-a-ring`.
