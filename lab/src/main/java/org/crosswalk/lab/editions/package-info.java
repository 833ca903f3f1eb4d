/** Changes the definitions of running networks, and judges the results and their costs. */
@NullMarked
package org.crosswalk.lab.editions;

import org.jspecify.annotations.NullMarked;
