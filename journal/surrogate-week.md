# The surrogate week

## The problem

Student systems give every table a surrogate id. In the standard week two families of eight have one, one level deep, and nobody names a row by its placeholder.
So the benchmark said little about the schemas that users have. [The manual](../docs/development/benchmark.md#the-surrogate-week) describes what was built.

## Choices

| question | chosen | not chosen |
|---|---|---|
| A second generator? | One more trait of the eight families, and `Ids` and `RealIds` as the model of ids. The standard week gives the same counts as before, to the last digit | Its own package, which would have repeated the clerks, routes and check |
| What is a laptop? | A leaf on some students' routes, which copies ids as `crosswalk laptop` does | A whole copy, which doubles the registries of every grade. A campus with its own students, to which no real id would ever flow |
| 300 peers | 150 campuses and 150 laptops, so that it needs as many processes as the standard week | 600 processes; `--peers 600` gives that |
| Naming a placeholder | A query just before the commit, as a client must | Reading all before the run |
| Withdrawing an id | `undo` | Deleting the course, which its sections forbid |
| `count`'s check | The engines' rows are copied into SQLite, and the same check runs on them | Its old comparison, to which all placeholders were equal, so that an exam in a wrong section would have passed |

## What it found

All three came from `count --surrogate --peers 40 --seed 2 --rows 120000 --rate 1500 --seconds 25`. A run with 16 peers had found nothing.

1. **A laptop could not undo a course and a section that it had entered**, if its campus had a mapping back to home. That is mended.
2. **After such an undo on a ring, the next campus showed a placeholder for the title.** It shrank to 14 edits at six campuses, but 88 small scenarios that we guessed did not show it.
   Those edits' run no longer fails since the first was mended. We did not establish that the cause was the same.
3. **One campus with letters took 43 s of processor time, where the largest took 10**, and its cost for a row grew. On a ring an exam has two supports, and the one that comes the long way
   lacks the grade, which is an echo. The grade refers to the scale, so it got a placeholder, which was bound to the letter. Each such binding woke every exam with that letter.
   A support now adds no placeholder to a reference that had a value before it. In the first 20 s, puts for a row fell from 64 to 39, and keys scanned from 28 to 5; that run also had the first cure.
   Our first guess, that fills wake too much, was wrong. Counting reruns by the slot that woke them found it.

## What it costs

For each derived row of the run, by `count`:

| | standard, 85 peers | surrogate, 40 peers |
|---|---|---|
| bytes allocated | 64,000 | 298,000 |
| scans | 1.4 | 16.6 |
| puts | 9.7 | 38.8 |
| of those, of readers | 2.4 | 28.0 |
| bytes written | 1,292 | 2,999 |

Most of the difference is the list of who has read what. It has not been worked on.
