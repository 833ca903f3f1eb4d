/** Reads a campus's own PostgreSQL. It changes nothing there, and no peer needs it in order to run. */
@NullMarked
package org.crosswalk.tools.postgres;

import org.jspecify.annotations.NullMarked;
