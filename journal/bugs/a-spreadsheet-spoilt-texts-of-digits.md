# The import wrote what a spreadsheet had made of a text of digits

**Found by.** The test run of the clients.

**Symptom.** National numbers in a `TEXT` column were exported, opened and saved. `import --upsert` wrote `1.99801E+11` over each, at both campuses. `007` would have become `7`.

**Cause.** Only numeric columns were checked for lost digits.

**Fix.** A cell of that form is refused in a text too, and an export guards a text that really reads so. An upsert refuses a text that is the shown one without its leading zeros, or rounded to 15 digits.
Guarding every text of digits in exports was weighed and left: programs that read exports would have found apostrophes before all their student numbers.

**Cost.** Taking leading zeros off a text needs SQL. That check is made for each batch, and a key that has lost its zeros still adds a row.

**Test.** `SheetTest`, `ImportEchoTest`.
