/** What arrives at a peer and what it passes on: rows, the derivations of their facts, and the ends of those. */
@NullMarked
package org.crosswalk.exchange;

import org.jspecify.annotations.NullMarked;
