/** Counts what engines read, write and send, on stores in memory and links without delay. */
@NullUnmarked
package org.crosswalk.lab.costs;

import org.jspecify.annotations.NullUnmarked;
