# A value that no rule reads did not wake a moved row

**Found by** the simulator's judge `NoSpeakerIsBehind`, in its first 500 seeds: seed 1130. fe4aa5a3 has it too.

**How it showed.** In a quiet network, a renumbered student's speaker had something else to say when it was stepped again. It had ended another peer's value a round later than in the sequential run. No table was wrong in that seed.

**Cause.** The speaker of a moved row reads all its inputs, to end those that stay with the former name (`LeftCorrections`). `State.looksLike` knew that only once it had ended one. Until then, a change in a column that no rule reads was no news.

**Fix.** Every input is news to a row whose speaker may end values.

**Test.** `a-value-that-no-rule-reads-wakes-a-moved-row.case`.
