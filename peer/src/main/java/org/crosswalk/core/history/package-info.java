/**
 * Tells what each transaction did to the visible rows. It folds the events that show now, up to that transaction and no further.
 *
 * <ul>
 *   <li>It keeps no copy of any row. So it is the same in every order of arrival, and after a lost disk.
 *   <li>A row's entries form a chain: each begins as the one before has ended, and the last ends as the row is now.
 *   <li>A row has the same entries whether it is asked for by its key or found by time.
 * </ul>
 */
@NullMarked
package org.crosswalk.core.history;

import org.jspecify.annotations.NullMarked;
