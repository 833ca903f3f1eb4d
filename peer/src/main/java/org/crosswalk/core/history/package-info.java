/**
 * Tells what each transaction did to the visible rows. It folds the events that show now, up to that transaction and no further. A step
 * can rewrite that past, as when a mapping is dropped or a late edit takes a row back. What would no longer be told is then <i>kept</i>, and
 * the row <i>catches up</i> with its events in one more entry.
 *
 * <ul>
 *   <li>A change that has been listed stays listed, with its transaction and the values that it gave.
 *   <li>It has a copy only of what the events no longer tell. That is logged, so a history is the same after a lost disk.
 *   <li>A row's entries form a chain: each begins as the one before has ended, and the last ends as the row is now.
 *   <li>A row has the same entries whether it is asked for by its key or found by time.
 * </ul>
 */
@NullMarked
package org.crosswalk.core.history;

import org.jspecify.annotations.NullMarked;
