# A second cascade missed an exam that its transaction had moved

- **Found by** a tester who had not written the code.
- **How it showed.** A valid transaction was refused.
- **Cause.** The exam still remembered the parent of the first cascade.
- **Fix.** An edit of the reference forgets that.
- **Test.** `3-a-cascade-finds-an-exam-that-was-moved-after-a-cascade`
