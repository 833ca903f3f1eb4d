/** What the core and its host give to each other. */
@NullMarked
package org.crosswalk.core.boundary;

import org.jspecify.annotations.NullMarked;
