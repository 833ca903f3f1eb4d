/**
 * Tells the histories of one peer's disk apart: an old copy from the disk that it replaces, and what each of the two goes on to do.
 *
 * <p>A <i>life</i> lasts from one recovery to the next, and a <i>run</i> from a start to a stop. Within a life, a state of the disk is
 * named by its run and {@link org.crosswalk.core.storage.Meta#version}, which grows only in turns that are synced.
 */
@NullMarked
package org.crosswalk.core.lineage;

import org.jspecify.annotations.NullMarked;
