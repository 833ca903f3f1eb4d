/**
 * Turns a client's transaction into own events, or refuses it. It runs SQL on the rows that readers see, and changes nothing itself.
 * Each event names the birth that its author saw, so that it finds the same row however late it is replayed.
 */
@NullMarked
package org.crosswalk.core.edit;

import org.jspecify.annotations.NullMarked;
