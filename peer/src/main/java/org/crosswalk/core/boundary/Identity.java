package org.crosswalk.core.boundary;

import java.util.OptionalInt;
import java.util.Set;

/**
 * What a peer knows apart from its data folder.
 *
 * @param networkKey 32 bytes that all peers share; it keys the hashes that travel
 * @param peerKey 32 bytes of this peer alone; it encrypts the log that neighbours keep
 * @param idRange the first digits of its generated ids, if the authority has given it a range
 * @param hasRunBefore whether these credentials have started a peer before, on any disk
 * @param released the former neighbours that a recovery need not wait for
 * @param nonce random, and new at each start
 */
@SuppressWarnings("ArrayRecordComponent")
public record Identity(
        String name,
        byte[] networkKey,
        byte[] peerKey,
        OptionalInt idRange,
        boolean hasRunBefore,
        Set<String> released,
        long nonce) {
    public Identity(String name, byte[] networkKey, byte[] peerKey, boolean hasRunBefore, long nonce) {
        this(name, networkKey, peerKey, OptionalInt.empty(), hasRunBefore, Set.of(), nonce);
    }
}
