# Fixes that were not taken

These commits are in the history, but their changes are not in the product. Each passed its own tests. None has been linted or has been through the whole suite. Take them with `git cherry-pick`.

| commits | what they mend | what to know |
|---|---|---|
| b8160293 | A restore that moves the start or the end of a mapping | A campus that never had a change with `--keep-rows` then loses its target some kept rows at a restore. A wider first version lost more |
| 2ef26b61, d092daa3 | A gap in the own log after a lost disk | It may shift pinned seeds |

## Marks that turned out to be regressions

A second reader ran the new marks against 5f680421. Three pass there, and so should be mended and not marked: `a-move-is-undone-beside-a-new-exam-while-its-author-is-away`, `a-passed-number-is-undone-above-a-laptops-move` and `OwnLimitsTest.earlierDraftsDoNotCountAgainstASheet`.
Seeds 700682, 44887, 42328 and 810009 of `SemesterTest` pass there too, but their random edits may differ. The four histories and two cases of [the fresh seeds](bugs/what-fresh-seeds-still-find.md) were not run there.
