/**
 * Holds a laptop to its rights. The laptop checks its own edits, as a courtesy. Its campus checks them again, since the laptop's files are in its
 * holder's hands.
 *
 * <ul>
 *   <li>A change is judged by the campus's rows before its stamp, as far as the laptop can have been sent them.
 *   <li>An accepted change is logged as such. No edition, no lost disk and no late edit refuses it. Only an earlier row that it would have
 *       met can, if that arrives late.
 *   <li>No row has an event of a refused transaction, so no mapping reads one.
 *   <li>More rights never refuse more.
 * </ul>
 */
@NullMarked
package org.crosswalk.core.laptops;

import org.jspecify.annotations.NullMarked;
