/**
 * Carries changes to the neighbours over durable queues, and learns when all of a wave has arrived, or where it is stuck. {@link
 * org.crosswalk.core.delivery.Delivery} is the way in.
 *
 * <p>A <i>wave</i> is all that one transaction causes. Its messages form a tree: each is an entry in an outbox that names its cause, and is
 * answered when all that it has caused has arrived or is stuck. The root's answer goes on the origin's <i>page</i>, which is passed on to
 * those who have had something of that origin.
 *
 * <ol>
 *   <li>A message is taken once, in its link's order, and is on its taker's disk before it is answered.
 *   <li>Each part of a sealed wave has arrived, or lies behind one of its notices. Nobody hears of a seal before those notices.
 *   <li>A time-out decides only what counts as stuck. A neighbour that is busy is not absent: it holds back the origins' commits.
 *   <li>What is stuck is on disk, and not in the heap.
 *   <li>Ordinary work floods nothing. An outage floods a bounded number of bytes.
 *   <li>A frame takes effect whole, or is refused as malformed.
 * </ol>
 */
@NullMarked
package org.crosswalk.core.delivery;

import org.jspecify.annotations.NullMarked;
