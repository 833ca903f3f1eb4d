/** Counts what engines read, write and send, on stores in memory and links without delay. */
@NullMarked
package org.crosswalk.lab.costs;

import org.jspecify.annotations.NullMarked;
