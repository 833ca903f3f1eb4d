package org.crosswalk.host.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import java.math.BigInteger;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Which tokens have come with which key. A replaced peer's files may be copied one by one and in any order, so the token in the
 * folder need not be that of the key beside it. One that the authority makes starts with its certificate's {@linkplain Revoked line}.
 * Of any other, as one that was written by hand, only this process knows with which key it was first seen.
 */
final class TokenKeys {
    private record Place(PublicKey key, String file) {}

    /** When a token was first read there. It is {@link Instant#MIN} for the first in its place. */
    private record Sighting(Place place, Instant time) {}

    private static final int LINE_DIGITS = 16;
    private static final Pattern MADE = Pattern.compile("[0-9a-f]{64}");

    private final Map<HashCode, Sighting> sightings = new HashMap<>();
    private final Map<PublicKey, Instant> replaced = new HashMap<>();

    static String newToken(BigInteger line) {
        return HexFormat.of().toHexDigits(line.longValue())
                + Authority.newSecret().strip().substring(LINE_DIGITS);
    }

    /** Whether it has come with a key that is not that of this certificate, and has been replaced. */
    boolean isOfReplacedKey(String token, X509Certificate own, Revoked revoked) {
        if (MADE.matcher(token).matches()) {
            BigInteger line = new BigInteger(token.substring(0, LINE_DIGITS), 16);
            if (line.equals(Revoked.lineOf(own))) {
                return false;
            }
            if (revoked.hasLine(line)) {
                return true;
            }
        }
        return wasSeenWithReplacedKey(token);
    }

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
    private synchronized boolean wasSeenWithReplacedKey(String token) {
        Sighting first = replaced.isEmpty() ? null : sightings.get(hash(token));
        return first != null
                && first.time().isBefore(replaced.getOrDefault(first.place().key(), Instant.MIN));
    }

    private static HashCode hash(String token) {
        return Hashing.sha256().hashString(token, UTF_8);
    }
}
