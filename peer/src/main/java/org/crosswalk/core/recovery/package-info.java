/** How a peer with a lost or old disk gets its log and its rows back. */
@NullMarked
package org.crosswalk.core.recovery;

import org.jspecify.annotations.NullMarked;
