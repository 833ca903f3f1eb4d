/**
 * Rewrites the records of a store of format 10 or later whose encoding has changed since. It works in place, before the engine opens the
 * store, and needs no neighbour, key or definition.
 *
 * <p>Invariant: each record is rewritten exactly once by each migration, wherever a crash cuts the work, since how far it has got is written
 * in one batch with the rewritten records.
 *
 * <p>The neighbours keep the own log encrypted, and give it back as it was written. So no migration can replace a reader of log entries.
 */
@NullMarked
package org.crosswalk.core.migration;

import org.jspecify.annotations.NullMarked;
