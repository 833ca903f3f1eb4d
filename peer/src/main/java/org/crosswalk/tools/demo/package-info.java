/** {@code crosswalk demo}: starts a copy of the example consortium, and tells its story with the ordinary commands. */
@NullMarked
package org.crosswalk.tools.demo;

import org.jspecify.annotations.NullMarked;
