/**
 * Reads the schema of a campus's own PostgreSQL, and keeps its rows equal to a peer's. No peer needs it in order to run.
 *
 * <p>Each shared table has a base: its rows as of the place in PostgreSQL's log that has been read. So without the log, what differs
 * from the base was written by an application; and without the peer's stream, what differs there has arrived. The base changes in one
 * transaction with the outbox or with the table. An arrival never overwrites a cell whose commit is unsent or held.
 *
 * <p>A key is not a row. A {@link RowChange} is of one row, whichever keys it has, and two changes are of the same row only if the log or the
 * peer's births say so. Where neither can, {@link Pairing} goes by the rows' names. An edit that meets others on its way follows its row: past
 * what waits in PostgreSQL by a {@link Crossing}, and past the peer's latest steps by {@link PendingSteps}.
 */
@NullMarked
package org.crosswalk.tools.postgres;

import org.jspecify.annotations.NullMarked;
