/** A peer's own transactions: checking them, and turning them into entries. */
@NullMarked
package org.crosswalk.log;

import org.jspecify.annotations.NullMarked;
