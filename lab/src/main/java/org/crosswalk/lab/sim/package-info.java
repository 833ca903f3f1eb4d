/**
 * Runs real engines on one thread, in virtual time, over simulated disks and connections. Every delay and every loss
 * is drawn from one seed, so a run can be repeated exactly.
 */
@NullMarked
package org.crosswalk.lab.sim;

import org.jspecify.annotations.NullMarked;
