/**
 * A peer's own log, which is the only data that cannot be computed again, and its encrypted copies at other peers. Neighbours also
 * keep its {@link org.crosswalk.core.deposits.ShownWaves}.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A transaction is sealed only once two other disks have it, or one if no second can be reached. A sole reachable neighbour passes
 *       it on to one of its own.
 *   <li>A keeper is sent a log in order, from the last transaction that has enough copies. So one lost disk leaves no gap.
 *   <li>A campus has the entry of each transaction that a message has brought it something of, or that one of its changes rests on. So a transaction
 *       lasts while any campus that has had a part of it keeps its disk.
 *   <li>A keeper that has lost its disk is sent the whole log, and does not finish its recovery before.
 * </ul>
 *
 * <p>It knows links only as {@link org.crosswalk.core.deposits.Neighbour}s.
 */
@NullMarked
package org.crosswalk.core.deposits;

import org.jspecify.annotations.NullMarked;
