/** The threads that run the engine: they feed it inputs, sync its store and carry out its turns. */
@NullMarked
package org.crosswalk.driver;

import org.jspecify.annotations.NullMarked;
