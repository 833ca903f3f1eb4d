/** Plays random edits of people and limited laptops on simulated peers, and judges them by a model of rights that shares no code with the peer's. */
@NullMarked
package org.crosswalk.lab.rights;

import org.jspecify.annotations.NullMarked;
