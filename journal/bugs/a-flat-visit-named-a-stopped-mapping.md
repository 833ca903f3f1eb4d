# Status named a stopped mapping after a host's new number, though no row was missing

**Found by** a study's random terms on nested ids.

**Cause.** A row that would come back to its table under another key is withheld, and reported. A flat exam gathers its student back under her present number, while her home stores her under the one that she was entered with.

**Fix.** It is no other key if the exam names that very student (`Destination.isTheNamedParent`).

**Test.** `scenarios/nested/a-flat-visit-after-a-hosts-new-number-stops-no-mapping`.
