# A laptop's defaults replaced its campus's NULLs

**Found by** a tester who had not written the code. Adding a laptop that may only read names gave each NULL of another column its default, at the campus and beyond.

**Cause.** The laptop shows the default for a column that it is not sent, and its mapping took that back.

**Fix.** A limited laptop returns nothing that only stands in for a value. A narrower mapping would have left existing laptops as they were, and a right that is added later without a way back.

**Test.** `OtherSchemasOfLaptopsTest.theDefaultThatItShowsInAColumnThatItLacksStaysThere`.
