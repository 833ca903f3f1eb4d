/**
 * When a wave has its turn here. It shows once it is sealed; no stuck change of it may still come here unexcused; all
 * waves that it needs show too; and its origin's earlier ones have shown or are listed as waiting. The greatest such set
 * shows in one step. {@link WaveState} has a wave's states.
 *
 * <ul>
 *   <li>A time-out decides only who is listed as waiting. It never lets a wave show.
 *   <li>A wave that waits for an absent peer is parked, and costs nothing until there is news of it or of what it needs.
 * </ul>
 */
@NullMarked
package org.crosswalk.core.admission.waiting;

import org.jspecify.annotations.NullMarked;
