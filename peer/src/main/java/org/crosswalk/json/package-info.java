/** How values look in JSON. */
@NullMarked
package org.crosswalk.json;

import org.jspecify.annotations.NullMarked;
