/**
 * Says why rows are as they are, which are contested, and how far a transaction has come.
 *
 * <ul>
 *   <li>It only reads, and only this peer's store. No claim carries anything for it: a client puts the peers' answers together.
 *   <li>A receipt is read from what has arrived and what was sent, and never worked out from the mappings.
 *   <li>A witness holds only stamps and keyed hashes that its claim had anyway.
 *   <li>What grows with a transaction is a {@link org.crosswalk.model.api.Search}, which takes one row at a time.
 * </ul>
 */
@NullMarked
package org.crosswalk.core.tracing;

import org.jspecify.annotations.NullMarked;
