/** Gives a query's expressions their types, and writes it anew so that SQLite treats placeholders and decimals rightly. */
@NullMarked
package org.crosswalk.host.sql.translate;

import org.jspecify.annotations.NullMarked;
