# A laptop went on editing a student whose leaving it held

**Found by** the random judge, `crosswalk-lab rights`. A student left for Medicine, and the connected laptop moved her back to Law.

**Cause.** It held her end for an exam of its own, and so still showed her. Its check took her last version, and the campus took it for a laptop that had not heard.

**Fix.** The laptop refuses an edit of a row that shows only by a hold, and a new reference to one. For its own exam the campus goes by the student as she has been since the laptop was last connected.

**Test.** `RowsThatHaveLeftTest.notWhileItHoldsHerLeavingForAnExamOfItsOwn`.
