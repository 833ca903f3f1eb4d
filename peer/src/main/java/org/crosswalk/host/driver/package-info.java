/** Runs the engine on the peer's one thread: feeds it inputs, syncs its store and carries out its turns. */
@NullMarked
package org.crosswalk.host.driver;

import org.jspecify.annotations.NullMarked;
