/**
 * What can be told about a network from its definition alone: the numbers of its peers, tables and mappings, the part that each atom
 * plays in a mapping, and the cycles. Nothing here knows a row, and all peers that have an edition work out the same for it.
 */
@NullMarked
package org.crosswalk.core.program;

import org.jspecify.annotations.NullMarked;
