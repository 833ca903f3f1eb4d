/**
 * How a peer with a lost or old disk gets its log and its rows back, and what its neighbours do for that.
 *
 * <p>There is one repair for all cases. The peer begins a new life with nothing derived, and runs as usual on its log and on what its
 * neighbours send again. All that it sends meanwhile is one wave.
 *
 * <ol>
 *   <li>It says nothing until it has all that its healthy neighbours can give.
 *   <li>What a neighbour has from it is always what it has said in this life, plus the leftovers of that neighbour's inventory. So it sends
 *       only differences, and a repair that changes nothing touches no row of anybody else's.
 *   <li>A recovery that is cut short begins anew, as another life. Only what it has got back of the log is kept.
 * </ol>
 */
@NullMarked
package org.crosswalk.core.recovery;

import org.jspecify.annotations.NullMarked;
