package org.crosswalk.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.security.PublicKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which tokens have come with which key. A replaced peer's files may be copied one by one and in any order, so the token in the
 * folder need not be that of the key beside it.
 */
final class TokenKeys {
    private record Place(PublicKey key, String file) {}

    private final Map<HashCode, Place> places = new HashMap<>();
    private final Set<PublicKey> replaced = new HashSet<>();

    /** A key has the first token that is seen with it, unless that is another key's. */
    synchronized void seen(PublicKey key, String file, @Nullable String token) {
        Place place = new Place(key, file);
        if (token != null && !places.containsValue(place)) {
            places.putIfAbsent(hash(token), place);
        }
    }

    synchronized void replaced(PublicKey key) {
        replaced.add(key);
    }

    synchronized boolean isOfReplacedKey(String token) {
        Place place = replaced.isEmpty() ? null : places.get(hash(token));
        return place != null && replaced.contains(place.key());
    }

    private static HashCode hash(String token) {
        return Hashing.sha256().hashString(token, UTF_8);
    }
}
