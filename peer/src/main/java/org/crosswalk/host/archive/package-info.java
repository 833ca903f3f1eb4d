/**
 * Writes records and collections as bytes, from which a reader takes only what it is asked for. It is for what can be made again: only the
 * build that wrote the bytes can read them, so they are no part of the formats.
 *
 * <p>What is read equals what was written, collections keep their order, and two references lead to one record just if they did before.
 */
@NullMarked
package org.crosswalk.host.archive;

import org.jspecify.annotations.NullMarked;
