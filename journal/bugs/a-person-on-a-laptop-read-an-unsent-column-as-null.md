# A person on a limited laptop edited by a column that it is not sent

**Found by** a tester who had not written the code.

**How it showed.** With her token, `UPDATE student SET town = 1 WHERE name IS NULL` changed every student on a laptop that gets no names. With the laptop's own token it was refused.

**Cause.** A query for an edit ran under the person's rights, or else under what the laptop is sent, and never under both.

**Fix.** It reads only the cells that both allow (`Rights.readByBoth`).

**Test.** `LaptopParentsTest.itsShellMakesNoEditOfACellThatItIsNotSent`, with three kinds of token.
