/** The checkers that read the second core's insides, and compare it with the reference model. Nothing else in the simulator needs either. */
@NullMarked
package org.crosswalk.lab.simulation.second;

import org.jspecify.annotations.NullMarked;
