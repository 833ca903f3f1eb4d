/** What follows from the definition alone: mappings as rules, the names of placeholders, and how to run each join. */
@NullMarked
package org.crosswalk.plan;

import org.jspecify.annotations.NullMarked;
