# Reading the definition

**Problem.** `check` must report every mistake in one run, with its line. And each of 300 peer processes reads the whole
folder at start, so the reader's CPU time and heap are paid 300 times.

**Choice.** One ANTLR grammar serves schemas and mappings, because they share their expressions. The token stream is cut
into statements first, and each is parsed by itself and abandoned at its first syntax error. That gives one error for each
statement without ANTLR's recovery, and keeps one small tree in memory at a time. Peers with the same schema text share its
tables, equal terms are stored once, and the parser's caches belong to the reader, so they go when it does.

JSqlParser for the schemas was not tried: mappings need a grammar anyway, and a `CHECK` must mean what a mapping's condition does.

**Measured** on a generated folder of 300 peers, six schema texts and 2,000 mappings of five or six atoms, in a fresh JVM with
SerialGC, on a shared 32-core AMD EPYC machine with a load average of about 18; four runs each.

| JVM | wall time | CPU time, compilers included | heap kept |
|---|---|---|---|
| tiered compilation | 1.2 to 1.3 s | 2.7 to 3.2 s | 2 MB |
| C1 alone | 1.0 to 1.1 s | 1.6 to 1.7 s | 2 MB |

It also completes in a 12 MB heap. A network of two peers takes 0.45 s, so nearly half the wall time is loading classes and warming up.

**What did not help.** An AOT cache made no difference that three runs could show. Interning fewer names and dropping the TOML
source cut allocation from 169 MB to 130 MB, with no clear change in time. The profile is flat: about a third is checking
mappings, a quarter parsing them, a fifth TOML. A large gain would need a checked network to be stored and shared between
processes, which is another format to version; it has not been built.

**A wrong first guess.** A comparison with a placeholder was to give NULL, as SQL's unknown. Then
`CASE WHEN g >= 5 THEN 'pass' ELSE 'fail' END` would record a grade that is not known yet as a fail. So it gives the placeholder.
