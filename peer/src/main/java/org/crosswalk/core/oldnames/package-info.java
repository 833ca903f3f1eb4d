/**
 * Names peers, tables and placeholders as the releases of formats 4 to 9 did. Their logs and their clients know rows by these names alone.
 *
 * <p>Invariant: no result here may ever change, not even to mend it. It rests on the definition and the network's key, and on nothing in
 * the rest of the core.
 */
@NullMarked
package org.crosswalk.core.oldnames;

import org.jspecify.annotations.NullMarked;
