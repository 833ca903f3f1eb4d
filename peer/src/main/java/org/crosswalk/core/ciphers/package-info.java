/**
 * Keyed hashes and the cipher, for all that leaves a peer although no mapping selects it.
 *
 * <p>Each use has a key of its own, derived from the network's or the peer's key and the name of the use. Everything here is
 * deterministic, since peers compare what they are sent, and must say the same again after a recovery. Nothing here is thread-safe.
 */
@NullMarked
package org.crosswalk.core.ciphers;

import org.jspecify.annotations.NullMarked;
