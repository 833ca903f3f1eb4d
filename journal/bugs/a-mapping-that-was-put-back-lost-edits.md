# A mapping that was put back lost edits

**Found by** a study. It played each small scenario, removed the mappings of one link, put them back, and compared all tables and holds.

**How it showed.** With `--keep-rows`, 3 of 1,059 networks ended otherwise: a correction left its home, or an undone one came back. With `--drop-rows`, 25 did: exams and corrections went, numbers fell back, and old transactions were held.

**Cause.** A speaker remembers when the match of a correction ended, but only while a rule recalls it, which a removed rule does not. And a dropped mapping that was put back had a break, in which each of its rows ended. What rested on a row did not return with it.

**Fix.** That moment lasts while the mapping is kept (`Lapses`). The rows of any mapping that is put back count as kept during the break, as only those of a retired peer did (`Versions.bridge`). That is not so if another mapping had taken its place, which `EditsUnderAChangeTest` showed. Of 1,074 networks, none then differed after `--keep-rows`, and three after `--drop-rows`. Those are a known issue.

**Test.** `PutBackTest`.
