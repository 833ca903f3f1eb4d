/** A step of the build, which is not in the jar: it replaces the compiler's {@code invokedynamic} calls, and what else the JVM's first compiler runs slowly, by plain classes. */
@NullMarked
package org.crosswalk.tools.desugar;

import org.jspecify.annotations.NullMarked;
