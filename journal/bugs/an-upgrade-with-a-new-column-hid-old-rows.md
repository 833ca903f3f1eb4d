# An upgrade with a new column hid the old rows

**Found by** the test run of changes. A laptop of format 4 was first started with this release on a schema with a new `NOT NULL` column that has a default. It held all of north's rows as `not_null` until north was upgraded too.

**Invariant.** A row that is older than a column shows that column's default.

**Cause.** A peer finds new columns by comparing rulebooks, and the conversion drops the old one. Inherited rows had no fact in the column.

**First idea.** Note the new columns from the stored shapes, as a change does. But the stored definition is replaced before the conversion has ended, so a kill in between would have lost them, and they are cleared once the neighbours have given their inventories, which is too soon for inherited rows.

**Fix.** `OldRow` gives each inherited existence the default of every column in which the old row has nothing, and which no mapping writes. It is an inherited fact like the others, and goes in the same way.

**Cost.** None measured. A new column that a mapping names still waits for that mapping's source, as after any change.

**Test.** `FormatFourTest.inheritedRowsShowTheDefaultOfAColumnThatCameWithTheUpgrade`.
