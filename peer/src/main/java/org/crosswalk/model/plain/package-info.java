/**
 * What the build puts in the place of the JDK's lists and short streams. No source names these classes: see {@code tools.desugar}. Each
 * method does what the JDK's method of that name does.
 */
@NullMarked
package org.crosswalk.model.plain;

import org.jspecify.annotations.NullMarked;
