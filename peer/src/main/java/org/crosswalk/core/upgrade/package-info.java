/**
 * Reads the stores of formats 4 to 9, and translates what cannot be computed again: the log, with its requests and its blocks of ids.
 * Nothing here writes those formats. journal/third-upgrade.md says what is still missing before a peer can do so when it starts.
 *
 * <p>Invariants: the old store is only read; a translated transaction keeps its clock, and so its id; and translated transactions keep
 * their old order, before all new ones.
 */
@NullMarked
package org.crosswalk.core.upgrade;

import org.jspecify.annotations.NullMarked;
