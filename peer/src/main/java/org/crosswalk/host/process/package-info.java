/** A peer as a process: its parts put together, and starting and stopping it in the background. */
@NullMarked
package org.crosswalk.host.process;

import org.jspecify.annotations.NullMarked;
