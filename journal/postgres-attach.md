# Attaching PostgreSQL through a base copy

The problem: after a lost slot or a long stop, two differing rows do not tell which side changed.

- **Values from the log**, as in the spike. It needs `REPLICA IDENTITY FULL`, could only stop at a lost slot, and took back about 120 commits in 2,000 racing statements.
- **A base copy of each table**, chosen. The log gives only keys and the bounds of commits. A first copy, a lost slot and a TRUNCATE are one comparison with the base,
  and a cell that differs from it is an unsent write, which no arrival overwrites. It costs a second copy of the shared tables. Its speed is not measured.

Commits wait in an outbox until the peer's `on_one_disk` has passed them, so a lost disk heals by sending them again. A refused one is held there, and stays in force in PostgreSQL.
The API gained only the stream's position in `HEAD /v1/changes`. `as_of` is not built, so a commit still overrides a higher-ranked value that its author never saw.

A wrong guess: asking whether the peer knows an id with a lone `expect`. That is a 400, so the question has a delete beside an `expect` that cannot hold.
