package org.crosswalk.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.security.PublicKey;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which tokens have come with which key. A replaced peer's files may be copied one by one and in any order, so the token in the
 * folder need not be that of the key beside it.
 */
final class TokenKeys {
    private record Place(PublicKey key, String file) {}

    /** When a token was first read there. It is {@link Instant#MIN} for the first in its place. */
    private record Sighting(Place place, Instant time) {}

    private final Map<HashCode, Sighting> sightings = new HashMap<>();
    private final Map<PublicKey, Instant> replaced = new HashMap<>();

    synchronized void seen(PublicKey key, String file, @Nullable String token) {
        Place place = new Place(key, file);
        boolean isFirst =
                sightings.values().stream().noneMatch(known -> known.place().equals(place));
        if (token != null) {
            sightings.putIfAbsent(hash(token), new Sighting(place, isFirst ? Instant.MIN : Instant.now()));
        }
    }

    /** The time is the authority's. */
    synchronized void replaced(PublicKey key, Instant time) {
        replaced.putIfAbsent(key, time);
    }

    /** One that first came after its key was replaced is the next key's, and is early. */
    synchronized boolean isOfReplacedKey(String token) {
        Sighting first = replaced.isEmpty() ? null : sightings.get(hash(token));
        return first != null
                && first.time().isBefore(replaced.getOrDefault(first.place().key(), Instant.MIN));
    }

    private static HashCode hash(String token) {
        return Hashing.sha256().hashString(token, UTF_8);
    }
}
