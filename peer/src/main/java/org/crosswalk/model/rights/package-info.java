/**
 * What a person may read and write at a peer. Every decision about a row or a cell is made in {@link org.crosswalk.model.rights.TableRights}.
 * Nothing is allowed unless a right says so, and rights only add up.
 */
@NullMarked
package org.crosswalk.model.rights;

import org.jspecify.annotations.NullMarked;
