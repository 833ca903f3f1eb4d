package org.crosswalk.recovery;

import java.util.Set;

/**
 * The peers of the definition that have been this peer's neighbours, and are not now. They still keep what it had deposited.
 *
 * @param needed those that may have the only copy of a transaction, so that a recovery waits for them
 */
public record FormerNeighbours(Set<String> all, Set<String> needed) {
    public static final FormerNeighbours NONE = new FormerNeighbours(Set.of(), Set.of());
}
