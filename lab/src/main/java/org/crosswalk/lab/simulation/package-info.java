/** Plays random cases on real engines in virtual time, under all checkers, and shrinks those that fail. */
@NullMarked
package org.crosswalk.lab.simulation;

import org.jspecify.annotations.NullMarked;
