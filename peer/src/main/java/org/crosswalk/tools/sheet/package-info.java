/** Moves rows between a peer and CSV files, as spreadsheets write and read them. */
@NullMarked
package org.crosswalk.tools.sheet;

import org.jspecify.annotations.NullMarked;
