/**
 * Which tables and columns of this peer a stuck change can affect, by the network's definition alone.
 *
 * <p>The answer may be too large, which makes a transaction wait in vain, and must never be too small, which would show
 * half of one. A path is dropped only if it is an echo, if it leaves a laptop, or if a mapping asks for another constant
 * than the row was given. Outside the key that counts until its table is overruled, and not for another's row of the same key.
 */
@NullMarked
package org.crosswalk.core.admission.reach;

import org.jspecify.annotations.NullMarked;
