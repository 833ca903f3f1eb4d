# An undone move of an exam leaves a speaker unwoken

**Open.**

**Found by** `NoSpeakerIsBehind`, with `simulate --only 7126 --with id_churn,undos`. fe4aa5a3 has it too.

**How it showed.** A peer moves another's exam from a course with a placeholder to one with a real id, and undoes that. In the quiet network, a local speaker there has something else to say about the exam's former key if it is stepped again. The items still equal those of the sequential run.
[The case](an-undone-move-leaves-a-speaker-unwoken.case) fails under one timing of six: play it with `simulate --replay FILE --seed 7126`.

**Cause.** Not traced. It stays if `State.looksLike` takes every input for news, so it is probably a read that is not listed, or a step that an alarm should have brought.
