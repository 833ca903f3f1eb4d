/** Values, column types and the expressions over them. */
@NullMarked
package org.crosswalk.model.value;

import org.jspecify.annotations.NullMarked;
