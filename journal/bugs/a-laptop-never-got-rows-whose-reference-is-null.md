# A laptop never got rows whose reference is NULL

**Found by** a tester who had not written the code. A thesis with no second examiner did not come.

**Cause.** Its mappings joined each limited parent, and a NULL joins with nothing.

**Fix.** `laptop` writes a mapping for each choice of the references that are NULL. A laptop that was made earlier keeps its mappings.

**Test.** `OtherSchemasOfLaptopsTest.aReferenceThatIsNullLimitsNoRow`.
