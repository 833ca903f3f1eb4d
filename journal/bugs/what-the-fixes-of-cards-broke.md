# What the fixes of cards broke

**Found by** a tester who played sittings of two columns, and cards that are copied whole. The earlier judge had neither. Each passed at 518cc288.

| how it showed | cause and fix | test |
|---|---|---|
| An update of a part's second column never got home | Its author's entry had left the part to another, which does not pass that value on. An entry with an update speaks too | `1-a-correction-of-a-parts-second-column-gets-home`, `1-an-update-of-a-parts-second-column-passes-a-relay` |
| A first exam took a new number back | A part that repeats a name counted as an entry, and hid the correction | `1-a-first-exam-takes-no-far-cards-new-number-back` |
| A first sitting took back the resit's regrade | It took the student's birth from its echo, as the resit had | `1-a-first-sitting-takes-no-regrade-of-the-resit-back` |
| A grade was refused after a NULL | It was marked as replacing a row's value, though the support gave only a NULL | `3-a-grade-is-typed-on-a-card-after-an-accepted-null` |
| An undo emptied a column | The end of an own first value's echo counted as the end of a row | `4-an-undo-on-a-card-brings-back-its-first-value` |
| An accepted NULL was held | A sitting with a second mapped column was not deleted | `4-an-accepted-null-deletes-a-sitting-of-two-columns` |

## Two upgrades that took a regrade back

Format 17 named a sitting by the birth of the card that had returned it. A relay's correction names that birth, so `RowColumns` also allows it where a sitting has several columns. A new number for the student ended only that echo, and the sitting stayed under the old key and followed her. `Transition` gives it the edits that name the echo. Ending the sitting instead is wrong: home's later regrades are logged under the old key. `UpgradePointTest` has the three recordings.

A third had the same cause. A host's delete of a sitting named it by its student's birth, which the card's echo had given it at home, so the upgrade brought that attempt back. `Sameness.hasHadItsCardsBirth` allows that birth for a copy too, and `UpgradePointTest` has the recording.

## What was left

Five more stories were right at 518cc288. [A sitting spoke for its card](a-sitting-spoke-for-its-card.md) has three. The two in which a host changes a visitor's attempt number are `a-visitors-new-attempt-number-gets-home` and `a-new-attempt-number-leaves-the-first-table` in `scenarios/cards`.
