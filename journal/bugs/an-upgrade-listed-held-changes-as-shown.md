# An upgrade listed held changes in history as if they had shown

**Found by** `serial --then UPGRADE`, in 16 of its first 200 seeds.

**How it showed.** After the upgrade, history had a held exam's insert, and its removal by an edition.

**Cause.** All rows were folded and stored again before the holds were read. So the readers' checkpoint of a row with a long past had its held events. Trying the hold again then changed nothing, and lifted it. The check of all rows held it once more.

**Fix.** Rows are folded again once it is known what is held.

**Test.** `JudgesTest`, with four of those seeds.
