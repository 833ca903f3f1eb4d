/** One peer's core, put together. It does no I/O of its own and reads no clock. */
@NullMarked
package org.crosswalk.engine;

import org.jspecify.annotations.NullMarked;
