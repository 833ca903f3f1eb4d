/**
 * Joins the layers into one peer, and decides what is done in which turn. A turn does a bounded amount of work, and writes it as one batch.
 * When work is done never changes what comes of it.
 */
@NullMarked
package org.crosswalk.core.engine;

import org.jspecify.annotations.NullMarked;
