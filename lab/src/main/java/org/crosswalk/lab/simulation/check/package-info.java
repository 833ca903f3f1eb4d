/** One named checker for each promise. They watch a simulated run, and throw a violation at the first thing that is wrong. */
@NullMarked
package org.crosswalk.lab.simulation.check;

import org.jspecify.annotations.NullMarked;
