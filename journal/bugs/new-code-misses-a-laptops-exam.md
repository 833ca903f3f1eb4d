# A corrected code did not reach an exam's author beyond a relay

- **Found by** a tester who had not written the code.
- **How it showed.** A laptop kept the old code for good. If the code had passed on, the chase was stopped.
- **Cause.** The new key went by the route of the exam, and so was an echo at its author.
- **Fix.** It goes by the route of the name, and as a move from the first hop on.
- **Test.** `4-a-laptop-that-has-renumbered-gets-a-new-course-code`, `a-code-passes-on-above-an-exam-from-beyond-a-relay`, `a-number-passes-on-above-two-exams-of-a-laptop`
