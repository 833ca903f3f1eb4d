# Stamps, births and taus

**Problem.** The third core orders everything by one virtual time: transactions, the rounds within one, and the births of rows. Stamps of earlier releases must fit into it unchanged, since transaction ids
are made from them, and they have microseconds and 18 bits of origin.

## Options

The options and their numbers are the prototype's.

| option | outcome |
|---|---|
| One `long`, with the round beside it | Old stamps need 69 bits. Births repeated |
| A reserved range in that `long` for old stamps | It holds seven years for 4,096 peers, and one wrong clock can have taken all stamps outside it. Births would still need a wider type |
| **One record: a clock of 64 bits, an origin of 32 and a round of 32** | No translation, and no second type. 965 bytes written for a derived row in place of 943, 199 sent in place of 195, and about 7% more time |

New clocks add 5 × 10^16 microseconds, so they follow all old ones, and last until 2223. Stored whole, a tau takes 10 to 13 bytes that sort as it does. Events and claims store differences. `Tau.hash` is part of the format.

## What the record costs

Two equal taus are often different objects, so `==` compiles and is wrong. An architecture test cannot find that, since it does not see operators.
Making Error Prone's `ReferenceEquality` an error would also have hit 26 comparisons of other things that are meant, and suppressing those would have hidden taus in the same methods. So `TauComparisonTest` asks the compiler for the types of the operands.

A wall clock before 1970 counts as 1970. Otherwise it would draw stamps that look like those of an earlier release, which the meaning treats differently.
