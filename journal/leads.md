# Leads: choosing among premises

**Problem.** After [the first cures](knots.md), five pinned seeds of the simulator still went past 2 MB of traffic or 5 s of engine time, and two random networks that change their definition did not end.
Counters in a scratch build said why. A firing went through all combinations of premises, mostly to find out where an end had to follow, and it sent a freed combination again whenever any cover ended.
The steps that place and bind had no covering at all.

| seed | facts | derivations sent or made | combinations weighed | MB | afterwards |
|---|---|---|---|---|---|
| `nested_ids` 1 | 939 | 14,700 sent | 768,000 | 5.5 | 8,500, 24,000 and 0.8 |
| `contests` 23 | 2,355 | 14,800 sent | 361,000 | 5.5 | 8,800, 19,000 and 1.0 |
| 3092579 | 925 | 17,300 made | 712,000 | 0.05 | 8,800 and 29,000 |
| 7075779 | 3,918 | 14,900 made | 143,000 | 0.3 | 11,100 and 29,000 |
| 2081973 | 2,450 | did not end | 3.4 million before its first recovery | 4.0 by then | 31,000, 159,000 and 1.1; it ends right |

A script is drawn from what its peers show, so every change also changes the case a little. Each figure is one run.

## What was chosen

The premises of a read that give the same conclusion are one *lead*, and the search goes through combinations of leads. A lead is stood for by its oldest living member. A derivation is due where that member has changed,
at some time and for some reader. Readers differ in a few unstable transactions, so all *worlds* are tried as bits; with more than two such transactions the carrier relies on the rest. Ends follow a combination of leads
whichever members were used, so they need no search.

| option | result |
|---|---|
| Keep the search, and remember what was sent | Halved one seed's traffic [before](knots.md), and none of its time. A record on disk costs every ordinary row a write (reasoned). |
| Leads, where any member will do, and all is sent again when a used one ends | Weighed 10 to 22 times less, and failed no more of 1,160 seeds than before. But `contests` 23 sent 11,000 duplicates: in a busy row some used member of six reads is always ending. |
| **Leads, stood for by the oldest member** | 1,700 duplicates. It also needs no record of which fresh members other work has seen. |
| The old search for small cells, and the new for crowded ones | Not built. Each would take for sent what the other had left out. |
| **One fan-out for a piece of work**, not one for each row | With one match a slice, fan-outs had doubled the traffic: 6.1 MB against 3.2 without any. Each changed row of a match had sent it. |
| **Name a holder by the driver's entry alone** | Holders had been named by the exam, the enrolment and the student, and one end went to twenty of them. Made together with the oldest member, so not measured alone. |
| **Drop members that older ones hide, once for a lead** | 2081973 solves 81,000 choices for 180,000. |
| **Make a pass without its guessed stop** | 65 ends put off for 83 in 3092579. Putting every revised stop off for good as well gave 55, and more versions in 7075779. |
| **Leave a pass stopped that an earlier one has grown over** | 144 ends put off for 158. |
| Stop nothing after phase 6, or 3, and not 32 | No gain at 6, and more facts at 3. |
| Let the picker take several covers together, count ended picks as a crowd, and rely where it has relied anyway | 4 to 6% fewer derivations in one seed, none in two. Dropped. |
| **A parent that a guard only mentions yields to its own row** | Origin rows had raised `nested_ids` 1 from 6,400 derivations to 10,200; this gives 8,400. Letting every fact without an origin row yield would gain more, but a patch of a rival row could then tell whether it had been sent. |
| **An inventory gives other members only of leads with three at most** | With all, 2081973 made 50,000 derivations and did not end in 40 s; now 14,000 to 31,000. With none it is a sixth less again, but a recovery in a plain diamond would withdraw what it need not. |
| **A change of definition withdraws no placement or evidence** | No definition changes those steps. One network stores 55,000 ends for 101,000. |
| Four times the toll on a cycle that computes | 2081973 then takes 2 s, since its chase stops almost at once. That changes what networks mean for the sake of a test, and was not done. Twice the toll gained nothing. |

## Bytes

The rings were then within about twice the derivations that "each child brings its parent" asks for, and still sent 4.5 and 5.5 MB. Over half was witnesses, and a quarter was claims told at each stage.
Both repeat from one message to the next, and a message has one or two rows in those seeds. So this gain is an encoding's, and no algorithm's.

| option | result |
|---|---|
| A table of tokens for each connection | About 2.5 MB would be left that is no token (reasoned from the counts). |
| Deflate each connection as one stream | A quarter of the bytes. But whoever can enter a value and see lengths could guess at other values. |
| **The same, with all real values kept out, and only after a frame with long witnesses or several notices** | 1.2 and 1.4 MB. In a virtual week with an outage it takes about 7% of the engines' time; on processes it has not been measured. |

## The cost of each piece of work

The profile of 2081973 was flat, so the same work was made cheaper in many places. A hash of all frames stayed the same for that seed, `nested_ids` 1, the other knots and 60 drawn seeds.
Runs on the shared machine differ by a tenth or more, which hides most single changes, so each is given as its share of the engines' samples, before and after. The total shrank meanwhile.

| change | where | before | after |
|---|---|---|---|
| A world's deaths are found without sorting, and not at all without doubts | `Coverage.sort` | 10% | 3% |
| `Ends` works out once which are revised; a row finds ends by token | `End.isRevisedAmong`, then `Ends.inForce` | 5% | 2% |
| The youngest member of the leads is found once for all ends | `Combination.sendEnds` | 3% | under 2% |
| Times compare without their stamps | `Time.isBefore` | 6% | 3% |
| A sieve of 128 bits before a witness is searched | `Derivation.restsOn` | 4% | 2% |
| Cuts and old ends are passed over first | `Lives.lift` | 6% | 4% |
| No list of kin for each spell | `History.lingers` | 3% | under 2% |
| An end that has arrived is not weighed again | `Excuses`, in `nested_ids` 1 | 16% | not profiled again |
| A timeline looks only at the rows that its fact is in. Dropped. | `Timeline.play` | 6% | 6% |
| The archive takes items out by position, and sizes its buffer ahead. Dropped: whole runs were about a tenth slower, for no reason that was found. | `Archive.push` | 5% | 5% |

On four cores 2081973 went from 15 to 17 s to 11 to 13 s as the first work of a JVM, and from 12 s to 6 to 8 s as its second. The aim of half was missed.
Verdicts (14%), saving rows (10%) and searching a row's ends again after each trip to the archive (6%) are the largest parts that are left. Sparing that search would change the order of ends in frames.

## Wrong guesses

- That the first rewrite would cut the traffic. It cut the search, and sent more.
- That a revised end could simply be dropped from its row. It was news when it came again, and went round a cycle for ever. The counters of a network that did not end showed it: 2.5 million ends sent, and no new derivation.
- That the reference's limit was far off. Once `contests` 23 got to its end, the reference gave up on it, since it tried every source of every joined row. It now tries one of those that look the same.

## What is left

Of 1,160 seeds, with the same numbers before and after, 35 sent over 2 MB and 11 were too slow; now 1 and 12. The slow ones are mostly those that used to be stopped for their traffic.

On two cores of an idle machine, the first four seeds above take 5 to 8 s of engine time as the first work of a JVM, and 3 to 4 s as its second. Their profile is flat.

Of the twelve plays of the two random networks, five ended within 20 s before. Now ten end within a minute, one takes five minutes, and one had not ended after seven.

## Recoveries on a cycle

After all that, 2081973 still took 25 s, and 12 s in a warm JVM. A fifth of its derivations came from its edits, and the rest from recoveries. On a cycle a recovered peer's inputs rest on its own earlier tokens. It seldom made
the same choices again, so those were withdrawn, and the whole history was derived anew in rows of twice the size. Of 326 withdrawals after one recovery, 25 rested on no other. Nearly each of those had a twin in the
inventory, which lacked one to three of its tokens.

The runs are single, and chaotic: any change moves the second recovery's counts by a third. They are the derivations that the two sweeps sent.

| option | first sweep | second | kept? |
|---|---|---|---|
| As it was | 2,843 | 1,865 | |
| Withdraw only what still lives | 2,588 | 209 | No: a late transaction can bring the rest back. The 16 living ones caused the whole first cascade. |
| Withdraw nothing that a stable withdrawal has killed, and send no withdrawal after another | 2,843 | 1,865 | No gain. We had guessed that the ends were quadratic, but each sweep derived the history just once. |
| The second repair relies on the first | 2,842 | 1,720 | Yes. Most firings lose half of their worlds, and the engine took 6.5 s for 9.4 in one pair of runs. |
| The recovered peer also gives the combinations whose tokens it finds in witnesses | 704 | 2,646 | Not enough: what it had chosen was often missing from the neighbours' supply, which is chosen anew too. |
| **The neighbours do the same (`Supports`)**, and the recovered peer takes its own steps again first | 618 | 931 | Yes |
| Also look at each supplied message's witnesses while gathering | 151 | 1,192 | No: no faster. |
| Guess at other members only where no witness names one | 618 | 932 | Yes. The inventories are a tenth smaller. |

With the cheaper ends above, the seed takes 3.1 to 4.4 s in a warm JVM, and 7 s in a cold one. A choice that does not depend on arrival, by an additive weight, would need no witnesses. It was not built, since a better
derivation that comes late would then be sent on in every network.
