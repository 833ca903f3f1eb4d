# What `apply` asks an option for

**Problem.** `apply` compared the texts of two definitions. Rows also go by a new default, by a new value that a later mapping filters on, and by a name that an earlier edition had used.

- **Values are followed.** A column whose formula, default or kind of division changes is traced through all later mappings, until it meets a key, a naming rule, a join or a filter. It is not followed back into the tables that it came from, or every pair of scales with a filter would need an option.
- **A reused name is refused.** Giving it a new number would be kinder. But numbers are in logs and placeholders, and are worked out from all editions, so each edition would have to say by which rule it was numbered. Another name costs the operator nothing.
- **`Coverage` keeps its verdicts.** It also decides the fate of past texts, so a stricter one would drop rows at an upgrade. The new causes only refuse.

The preview is exact only where one mapping leads between two tables. A route names no mappings.
