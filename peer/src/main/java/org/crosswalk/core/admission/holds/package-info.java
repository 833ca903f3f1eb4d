/**
 * Which transactions are held because they would break a constraint here. Start with nothing held. While there are faults,
 * hold a writer of each fault of the first {@link Fault.Kind}. Then lift holds, the oldest first, until none can be lifted.
 *
 * <ul>
 *   <li>Between trials the visible rows have no fault.
 *   <li>The rule is worked out only around what has changed. A standing hold keeps a {@link Footprint}, and whatever
 *       touches that lifts the hold and tries it again in the same step. So the holds do not depend on the order of arrival.
 *   <li>Before an event is hidden or uncovered, every row that can change with it is in the {@link Trial}.
 * </ul>
 */
@NullMarked
package org.crosswalk.core.admission.holds;

import org.jspecify.annotations.NullMarked;
