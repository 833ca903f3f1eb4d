/** Answers read-only SQL from a SQLite copy of the visible tables, which follows the engine's steps. */
@NullMarked
package org.crosswalk.host.sql;

import org.jspecify.annotations.NullMarked;
