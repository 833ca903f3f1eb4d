/** The ordered key-value store that holds a peer's state. */
@NullMarked
package org.crosswalk.core.store;

import org.jspecify.annotations.NullMarked;
