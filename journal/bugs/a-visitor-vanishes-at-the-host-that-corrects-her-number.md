# Open: a visitor vanishes at the host that corrects her number

**Found by** a tester who had not written the code.

**How it showed.** A host with ids corrected a visitor's number. Only exams are mapped home, where the correction was held. At the host she and her exams went, and nothing was listed there. An undo brings them back. 5f680421 does the same.

**Cause.** The correction moves the exam at home to a student who is not there. Mappings read held rows, and the one to the host joins the exam with its student.

**Fix.** None yet. Not moving the exam was considered: the host cannot know whether home has a parent with the new name, and if it has, the move is right and a copy would double the exam. Home would have to join the exam under its old key while the move is held.

**Test.** `4-a-visitor-stays-at-the-host-that-corrects-her-number` is expected to fail.
