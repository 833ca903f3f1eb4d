/**
 * Reads the stores of formats 4 to 9. It keeps what cannot be computed again: the own log with its requests and blocks of ids, and other
 * peers' deposits. The usual repair computes the rest, behind a {@link org.crosswalk.upgrade.picture.Picture} of the old rows. Nothing here
 * writes those formats.
 *
 * <p>Invariants: the old store is only read; a translated transaction keeps its clock, and so its id; and translated transactions keep
 * their old order, before all new ones.
 */
@NullMarked
package org.crosswalk.upgrade;

import org.jspecify.annotations.NullMarked;
