/**
 * What readers see. Mappings read every event at once. Readers fold the same rows without the events that are
 * <i>pending</i>, because their wave has not had its turn ({@code waiting}), or <i>held</i>, because their transaction
 * would break a constraint ({@code holds}).
 *
 * <ul>
 *   <li>Showing and holding write no row. What a reader sees changes only when a serial stops being pending or a hold is
 *       set or lifted.
 *   <li>Each arrival is stored as a {@link PendingWrite} until it shows, and as {@link Part}s for good.
 *   <li>All else here is derived from those and from the list of holds, and is made anew at each start.
 * </ul>
 */
@NullMarked
package org.crosswalk.core.admission;

import org.jspecify.annotations.NullMarked;
