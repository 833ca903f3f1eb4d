/** How rows are written as CSV, so that a text stays a text in a spreadsheet and comes back unchanged. */
@NullMarked
package org.crosswalk.host.csv;

import org.jspecify.annotations.NullMarked;
