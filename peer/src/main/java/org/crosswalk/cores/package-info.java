/** Chooses between the second core and the third. Nothing else outside a core names either. */
@NullMarked
package org.crosswalk.cores;

import org.jspecify.annotations.NullMarked;
