# A laptop's regrade was lost between two ends of visits

**Found by** a tester.

**How it showed.** On a one-way ring, home ended a visit at the relay and then at the laptop's campus. The offline laptop's regrade was in no table and no list.

**Cause.** A row that had left sent corrections only by the ways of its last moment.

**Fix.** A laptop's correction says what it had heard, and takes the ways that were open then. See [the design](../what-an-author-saw.md).

**Test.** `4-a-laptops-regrade-crosses-two-ends-of-visits`, `4-a-laptops-regrade-takes-a-way-that-has-closed-unheard`
