# A boss became his own boss

**Found by** `shapes`, in three of 400 fresh seeds (1298, 1310, 1354).

**How it showed.** On a ring or diamond, a campus gave an employee a boss. The boss got himself as his boss too.

**Cause.** A row remembers the homes of its parents beside its own. In a table that refers to itself both are homes in one table, and a return took the one that had given most of its columns. An employee who had never been at that peer had only her boss's, which had given the reference.

**Fix.** A home that has given nothing but that reference is the parent's (`Derivation.isItsParents`). A first form asked every home to have given the row's name, which a sitting does not give to its card.

**Tests.** `a-new-boss-gets-no-boss-on-a-ring`, `a-new-boss-gets-no-boss-on-a-diamond`.
