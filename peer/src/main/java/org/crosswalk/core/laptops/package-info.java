/**
 * Holds a laptop to its rights. The laptop checks its own edits, as a courtesy. Its campus checks them again, since the laptop's files are in its
 * holder's hands.
 *
 * <ul>
 *   <li>A verdict depends only on what the laptop has sent, its rights, and the campus's rows before the transaction's stamp. It is reached again
 *       when one of those changes, so neither the order of arrival nor a lost disk matters.
 *   <li>No row has an event of a refused transaction, so no mapping reads one.
 *   <li>More rights never refuse more.
 * </ul>
 */
@NullMarked
package org.crosswalk.core.laptops;

import org.jspecify.annotations.NullMarked;
