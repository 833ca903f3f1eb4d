# Small faults of commands

**Found by** a tester who had not written the code.

**Seen.** A mistake in the folder that had not been applied stopped `sql`, `import`, `wait`, `status` and `backup`. `day()` of a text with an offset differed from `date()`. `export` to `new/` or `-` wrote a file of that name. `salvage` did not take the folder of `up`, and `apply --preview` did not name `--keep-rows`.

**Cause.** They read only the folder's files. The text was moved to UTC first. A path forgets its last slash.

**Fix.** They fall back on the definition in force. The text is the day that it names. Such names are refused.

**Test.** `OutdatedFolderTest`, `DatesAndOffsetsTest`, `OutputFilesTest`, `SalvageTest`, `ClientsAfterAChangeTest`.
