# A moved offering vanished, or was held

**Found by** a tester who played other shapes than student, course and exam.

**How it showed.** A host with ids moved an offering to another course. Home lost it, or held the move for good. A campus held its own move. `ON UPDATE CASCADE` was refused for a composite key with a placeholder.

**Cause.** A corrected key was compared in two spellings of one placeholder, so the host withdrew its move once home followed. An exam's reference came back under the offering's new name as news. A child was left to follow by itself, though another column of its key had changed.

**Fix.** `CorrectedKey` compares the usual spelling. An invented id has been wherever its reference has (`Translation.of`). A composite reference follows by itself only if all its columns name the parent.

**Tests.** `1-an-offering-that-a-relay-moves-stays-at-its-home`, `1-an-exam-follows-an-offering-that-a-host-moves`, `4-an-own-move-of-an-offering-is-not-held-for-its-echo`, `3-a-composite-key-with-a-placeholder-cascades`.
