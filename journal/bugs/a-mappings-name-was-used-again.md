# A mapping's name was used again

**Found by** a tester who had not written the code.

**How it showed.** A narrower mapping under the name of a kept one took the kept rows. Renaming a mapping to a former name orphaned its filled ids.

**Cause.** Numbers go by name, and `apply` compared two definitions without their editions.

**Fix.** It has the editions now. The first is refused, and the second needs `--rename-ids`. See [the decision](../changes-that-take-nothing.md).

**Test.** `AlteredTablesTest` and `ChangeTest`.
