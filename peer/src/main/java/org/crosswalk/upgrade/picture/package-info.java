/**
 * What a peer shows and takes while it is being upgraded: a <i>picture</i> of the rows and holds that the earlier release showed. Behind it
 * the core computes all that is derived again, by its usual repair, which needs the other campuses. Nothing here knows an earlier format.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>Only this peer's own edits change the picture. They keep its constraints, and no mapping reads it.
 *   <li>Such an edit is stored with its rows, its step and its first answer in one write. It names tables and rows as clients do, and the
 *       core is given it from there, however often its repair begins anew.
 *   <li>The picture is dropped only once the core shows all transactions of the earlier release that it has, and has logged all those
 *       edits.
 * </ul>
 */
@NullMarked
package org.crosswalk.upgrade.picture;

import org.jspecify.annotations.NullMarked;
