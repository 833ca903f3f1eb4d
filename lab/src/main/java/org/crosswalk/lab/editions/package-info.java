/** Changes the definitions of running networks, and judges the results and their costs. */
@NullUnmarked
package org.crosswalk.lab.editions;

import org.jspecify.annotations.NullUnmarked;
