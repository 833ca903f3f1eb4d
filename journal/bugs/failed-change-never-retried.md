# A peer that could not take up a change ended, or never tried again

**Found by.** The test run of the operator's tools

**How it showed.** With a full disk, any `apply` ended the process. After a taken port, a second `apply` only repeated the old error.

**Cause.** Reopening under the old definition was outside any `try`, and a digest was tried once.

**Fix.** If neither definition opens, the peer keeps trying. If only the old one does, it tries the new one at each further `apply`.

**Test.** `OverlappingCommandsTest`
