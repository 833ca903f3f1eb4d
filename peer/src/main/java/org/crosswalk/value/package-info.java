/** Values, column types and the expressions over them. */
@NullMarked
package org.crosswalk.value;

import org.jspecify.annotations.NullMarked;
