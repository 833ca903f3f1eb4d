/** Compares the peers with a textbook chase, which shares no code with them. */
@NullUnmarked
package org.crosswalk.lab.chase;

import org.jspecify.annotations.NullUnmarked;
