/** Says how tables and values lie in SQLite, for those who write the copy and those who read it. */
@NullMarked
package org.crosswalk.host.sql.layout;

import org.jspecify.annotations.NullMarked;
