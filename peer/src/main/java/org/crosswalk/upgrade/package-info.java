/** Reads a store of data format 4, and converts it. Nothing here writes that format. */
@NullMarked
package org.crosswalk.upgrade;

import org.jspecify.annotations.NullMarked;
