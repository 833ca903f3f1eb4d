/** The command line: one class for each command. */
@NullMarked
package org.crosswalk.tools.cli;

import org.jspecify.annotations.NullMarked;
