/**
 * Shows clients other names than the core has. They see tables as {@code ALTER TABLE} has left them, where the core has the stored ones.
 *
 * <p>Those of an upgraded peer go on seeing the placeholders that the earlier release showed. That release showed the lowest of all
 * the names that a row had been given anywhere, and the core knows it by the one that it came with.
 *
 * <p>Invariants: no two placeholders show under one name; aliases are made only before the core first shows a row; and neither the core,
 * nor its log, nor any neighbour knows of them.
 */
@NullMarked
package org.crosswalk.core.aliases;

import org.jspecify.annotations.NullMarked;
