/** Measures on real peers what small edits and reads suffer while something large passes through. */
@NullMarked
package org.crosswalk.lab.stalls;

import org.jspecify.annotations.NullMarked;
