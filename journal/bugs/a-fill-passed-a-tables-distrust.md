# A filled id passed a table's distrust

**Found by** the test run of a registrar's term.

**How it showed.** West distrusted south for its courses. South filled in a course's id, and west showed it.

**Cause.** A binding belongs to a placeholder and to no table, so only the general distrust was asked.

| option | outcome |
|---|---|
| Withhold an origin's bindings if any table distrusts it | The ids of trusted tables would not arrive. On paper |
| Judge each placement by its table | An exam would get an id that its course lacks, and the binding would be passed on. On paper |
| **Judge by the table whose id the placeholder is** | Taken. The receiver knows that from the fact that introduced it, by following the foreign keys |

**Cost.** A peer with such a distrust finds its placeholders' introductions again when it follows a change of definition. The id is still sent to it. Two fills of one placeholder are ranked by the general rank, and not by a table's.

**Tests.** `4-a-table-that-distrusts-a-peer-takes-no-fill-of-it`, `4-a-fill-is-judged-by-the-table-whose-id-it-is` and `DistrustOfFillsTest`.
