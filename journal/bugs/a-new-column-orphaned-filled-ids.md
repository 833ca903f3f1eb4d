# A new column in a mapping orphaned the filled ids

**Found by** the test run of changes. A mapping that invents a person's id came to carry the e-mail address too. The person came back under another placeholder, without the id and the corrected name that south had entered, and south's own fee was held.

**Cause.** An invented key that no `UNIQUE` rule names is named by the mapping, the variable and the variable's number. Any new variable in the body moves that number.

| option | why not, or why |
|---|---|
| Take the number out of the name | Renames every stored placeholder of that kind, in all logs too, which inflicts the bug once on everybody. On paper |
| Keep each mapping's first number in the applied definition | Bundles that skip a definition, and folders without `.applied`, would name them differently. On paper |
| **Compare the namings of the two definitions, and refuse a change that replaces one** | It also covers a renamed mapping or variable, another driving row, and another `UNIQUE` rule |

**Fix.** `Change.renamedIds` compares `Namings`. The preview names the columns, and `apply` needs `--rename-ids`. So nothing is lost unasked, but **the change itself still cannot be made without the loss**, and that stays open.

**Cost.** `apply` compiles the rules of the changed mappings' sources twice more. It refuses even if nobody has filled or edited such a row, since it reads no data.

**Tests.** `ChangeTest.aChangeThatRenamesInventedIdsIsRefusedUnlessForced`; `aMappingCanCarryOneMoreColumnAndKeepItsInventedIds` is expected to fail.
