/**
 * Grading week: a generated consortium, its load, and the check of every row. It is a client like any other, which
 * knows the right tables from its own {@link org.crosswalk.lab.week.Registers} and uses no code of the peer.
 */
@NullMarked
package org.crosswalk.lab.week;

import org.jspecify.annotations.NullMarked;
