# A peer died of a new code, where exams have a key of four columns

**Found by** `shapes`, in 4 of its first 400 seeds.

**Cause.** A correction goes home under a sealed key of three parts. When it was taken back, `RemovalChecks` looked its row up without opening that key. With a short key it found no row, and so took every such removal for arrived. With a longer one it read past the end.

**Fix.** `Arrival` opens the key when it notes the removal.

**Test.** `scenarios/nested/a-new-term-code-reaches-exams-with-a-key-of-four-columns`.
