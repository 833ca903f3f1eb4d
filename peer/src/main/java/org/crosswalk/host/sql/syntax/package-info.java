/** Parses the SQL that users write, for the peer and for the shell. */
@NullMarked
package org.crosswalk.host.sql.syntax;

import org.jspecify.annotations.NullMarked;
