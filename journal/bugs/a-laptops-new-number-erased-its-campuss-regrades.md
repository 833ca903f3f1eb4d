# A laptop's new number erased its campus's regrades

**Found by** a tester who had not written the code.

**How it showed.** A laptop whose deletes are accepted renumbered a student offline, and the regrades that it had not seen were gone. The undo of one that it had seen was acknowledged and did nothing.

**Cause.** [The same as for a moved exam](a-regrade-misses-an-exam-that-was-moved-by-its-key.md).

**Fix.** The same. The undo of a value that the laptop has entered again is refused.

**Test.** `4-a-laptops-new-number-keeps-its-campuss-regrades`.
