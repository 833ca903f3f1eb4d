/**
 * Lets several peers regrade, clear, hide and renumber one exam, and undo that, online or not. It judges by what clients can read that
 * each edit ends only what it should, and that an undone one leaves no trace.
 */
@NullMarked
package org.crosswalk.lab.regrades;

import org.jspecify.annotations.NullMarked;
