/** Which transactions a peer's constraints let into its tables. It never feeds back into exchange. */
@NullMarked
package org.crosswalk.admission;

import org.jspecify.annotations.NullMarked;
