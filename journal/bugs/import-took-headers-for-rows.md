# The import took a second header for a row

**Found by.** The test run of the clients.

**Symptom.** After a one-word title, whole lines became single cells. A header that was repeated with a byte order mark before a quote, or without its empty last column, became a row.

**Cause.** Only headings that are columns counted against a title, and a repetition had to be the same cell for cell.

**Fix.** Between lines with as many columns, the one with more headings wins. Marks and empty ends do not count in a repetition. One in another order or spelling could also be a row, so it is refused, and an export guards such rows. An older export with such a row needs that apostrophe added.

**Test.** `SheetTest`.
