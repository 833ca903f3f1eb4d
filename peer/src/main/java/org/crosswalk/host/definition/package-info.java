/** Reads a network folder and checks it: the way from the text that people write to a {@code Network}. */
@NullMarked
package org.crosswalk.host.definition;

import org.jspecify.annotations.NullMarked;
