/**
 * What all layers share about the store: the first byte of each kind of record, the peer's single numbers, and the sizes that cut up work.
 * All that a turn changes is written as one batch, so a crash leaves the store as it was between two turns.
 */
@NullMarked
package org.crosswalk.core.storage;

import org.jspecify.annotations.NullMarked;
