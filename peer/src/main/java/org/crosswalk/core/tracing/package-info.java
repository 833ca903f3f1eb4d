/** Says why rows are as they are, and which are contested. It only reads, and only this peer's own rows. */
@NullMarked
package org.crosswalk.core.tracing;

import org.jspecify.annotations.NullMarked;
