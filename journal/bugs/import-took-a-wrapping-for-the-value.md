# An import took what stood round a value for part of it

**Found by** testers who had not written the code.

**Seen.** `import --upsert` erased remarks if every cell of the sheet had quotes and each line ended in a separator. A number that a registrar had guarded, as `'007`, made a new student.

**Cause.** The header counted as quoted only if its very last character was a quote, so `""` was read as PostgreSQL's empty text. `Guard` took off only the apostrophes that an export would have put there.

**Fix.** Empty columns at the header's ends do not count. An apostrophe before figures, or in a column that is no text, is a guard, and an export doubles one that is meant. Before letters it may be part of a name, so it stays, and the sheet is refused if the table has the same text without it. The guess at UTF-16 without a byte order mark is gone; the message names the option.

The first fix took the apostrophe off a class called `'24` too, which a tester found at once. Now a cell stays as it is if the column has just that text, and the first other one is named.

Of 70 ways in which people save one sheet, tried as an upsert, none was misread. Two kept a no-break space or a curly apostrophe inside a name, as they should, and 14 were refused.

**Test.** `ImportWrappingsTest`, and two more sheets in `SheetTest`.
