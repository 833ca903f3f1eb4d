# A semicolon ended a key, and a resend lagged by decades

**Found by** testers who had not written the code, as leads.

**How it showed.** `GET /v1/why` with a `;` in its key was a 400. While a neighbour recovered, `first_in_line` of its link was 1970.

**Cause.** Netty splits parameters at `;` by default. What is sent again belongs to no transaction, and so has no time.

**Fix.** Only `&` splits them, and such a link has no `first_in_line`.

**Test.** `ServerTest`, and `TwoHistoriesTest` for the link.
