/**
 * Judges a peer's holds by brute force, from the rules as the manual gives them. For each set of holds that it tries, it folds all of the
 * peer's inputs again and tests all rows. It shares no code with admission.
 */
@NullMarked
package org.crosswalk.lab.holds;

import org.jspecify.annotations.NullMarked;
