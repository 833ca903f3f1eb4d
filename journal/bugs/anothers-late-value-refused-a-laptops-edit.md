# Another's late value refused a laptop's edit

**Found by** the random judge, `crosswalk-lab rights`, in seeds 1143 and 1210. An accepted transaction became `forbidden` when a second laptop came back.

**Cause.** A laptop's word on a row can carry others' corrections along. Late input adds to those, and they were judged as if its holder had typed them.

**Fix.** Values of others that the campus has are left out of the judgement. A change that only repeats earlier values is judged apart from its transaction.

**Test.** `AcceptedEditsTest.notAnothersLateValueThatItsRowCarriesAlong`.
