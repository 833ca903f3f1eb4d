/**
 * Plays a term's ordinary work in virtual time, under faults and without a pause: sheets, regrades, visits that begin and end, new numbers and real
 * ids. Each value is entered once, so whatever a peer shows names its transaction. It knows nothing of the core.
 */
@NullMarked
package org.crosswalk.lab.term;

import org.jspecify.annotations.NullMarked;
