# Some cascades never came to rest

- **Found by** `one-database`.
- **How it showed.** Status reported a stopped chase, or an undone swap stayed in an exam.
- **Cause.** An unchanged part of a key was sent with the latest age. A laptop's spelling of a code hid the correction. A cascade came back to its own author.
- **Fix.** Each part keeps its age, both spellings count, and the cascade is an echo there.
- **Test.** `a-new-code-and-a-new-number-come-to-rest-beyond-a-relay`, `a-laptops-exam-gets-another-student-and-course`, `a-swap-above-a-laptops-exam-is-undone`
