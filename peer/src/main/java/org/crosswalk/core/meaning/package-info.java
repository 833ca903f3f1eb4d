/**
 * What the tables are if transactions run one at a time, in the order of their stamps. It is two step functions: {@link State#next}
 * takes an item and an event, and {@link Speaker#step} says what an item's rules give. {@link Tables} reads items as rows.
 *
 * <ul>
 *   <li>Both are pure. A speaker reads only through its {@link World}, and nothing here knows of arrival, links or holds.
 *   <li>Stepping a speaker again with nothing changed changes nothing.
 *   <li>{@link State#looksLike} tells apart all that a speaker can. No order of sources or of an index reaches a result.
 *   <li>All children say exactly the same of their parent, so one more child changes nothing in it.
 * </ul>
 */
@NullMarked
package org.crosswalk.core.meaning;

import org.jspecify.annotations.NullMarked;
