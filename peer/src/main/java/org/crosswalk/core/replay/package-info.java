/**
 * Gets the result of the meaning in any order of arrival. It notes what each speaker has read and said, and steps it again when something
 * that it has read changes. It knows nothing of joins, waves or holds.
 *
 * <ol>
 *   <li>A row's timeline is a function of the set of its events, so changes commute.
 *   <li>What has been sent sums to the stored sayings.
 *   <li>Stepping a speaker again with nothing changed changes nothing. So it may be woken in vain, and its work may be cut off anywhere.
 *   <li>What is said at a tau depends only on items up to that tau, and happens one round later.
 *   <li>Neither the order of an index nor a stale entry of one reaches the meaning.
 * </ol>
 */
@NullMarked
package org.crosswalk.core.replay;

import org.jspecify.annotations.NullMarked;
