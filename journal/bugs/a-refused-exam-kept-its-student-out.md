# A refused exam kept its student out

**Found by** a test. A student whose number was taken did not come in under a free one, if an exam referred to her outside its key.

**Cause.** The cascade updated that exam, which built on its refused insert.

**Fix.** A laptop that has been told of the refusal enters such an exam anew (`Drafts.reenterRefused`).

**Test.** `RefusedDeleteTest.alsoIfAnExamRefersToItOutsideItsKey`.
