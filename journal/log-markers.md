# Records of the log begin with a random marker

**Problem.** To tell damage from a torn end, a start looks for whole records behind the first bad one. A user's text could pass for one, and a torn batch of REALs cost 473 s of checksums.

| option | |
|---|---|
| Salt the checksum, and give the header its own | It would work, with a checksum for every plausible byte, and 32 bits against a guess |
| Stop at the first bad record | It misses damage whenever a power cut has also taken the mark |
| Eight random bytes before each record | Chosen. Looking is a comparison |

The marker is in the file's name, where damage to the first block cannot take it. It costs 8 bytes a turn. A log of format 11 has none, so it is read once, up to its first bad record.
