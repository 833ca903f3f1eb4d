# The graph cut long names to the same 14 characters

**Found by.** The test run of the console.

**Symptom.** Peers whose names began alike could not be told apart.

**Cause.** Only their starts were drawn.

**Fix.** A long name is narrowed to fit, and past twice the room loses its middle.

**Test.** `ConsoleOfLongNamesTest`.
