/** How values look in JSON. */
@NullMarked
package org.crosswalk.host.json;

import org.jspecify.annotations.NullMarked;
