# Any neighbour could bind any placeholder

**Found by** the test run of guards, in the code.

**Cause.** `Customs` checked a row against the sender's mappings, but a binding only for its form.

**Fix.** A binding that a rule makes must name a mapping of the sender's that invents or computes a placeholder which can be bound. One that only follows its placeholder has always counted
only once a row from that sender has named it.

**What stays.** A placeholder's name does not say which column it is from. A neighbour whose mapping copies a column can put any placeholder there, as its users can, and then fill it in. So its
mappings can give that binding.

**Test.** `CustomsTest`.
