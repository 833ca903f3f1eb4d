/** Compares the peers with a textbook chase, which shares no code with them. A negative term is a variable in a rule, and a null in a fact. */
@NullMarked
package org.crosswalk.lab.chase;

import org.jspecify.annotations.NullMarked;
