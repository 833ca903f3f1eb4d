# A ghost lost its match to a new code

**Found by** a tester.

**How it showed.** A campus changed a visitor's programme, and her visit ended. When that programme got a new code, she was back in her former one at home.

**Cause.** A ghost sends its corrections by the matches of its last moment. Its reference had followed the programme to the new code, which the tables of that moment do not know, so it had no match and the correction was withdrawn.

**Fix.** Such a reference is read as it is now, and may find its parent among the present rows, as a late correction does (`Ghosts.followedSince`).

**Test.** `an-ex-visitors-change-of-programme-outlasts-a-new-code`, which was a known gap.
