package org.crosswalk.host.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Which tokens have come with which key. A replaced peer's files may be copied one by one and in any order, so the token in the
 * folder need not be that of the key beside it. One that the authority makes starts with its certificate's {@linkplain Revoked line}.
 * Of any other, as one that was written by hand, only this peer knows with which line it was first seen. It keeps that in a file.
 */
final class TokenKeys {
    private record Place(BigInteger line, String file) {}

    /** When a token was first read there. It is {@link Instant#MIN} for the first in its place. */
    private record Sighting(Place place, Instant time) {}

    private static final int LINE_DIGITS = 16;
    private static final Pattern MADE = Pattern.compile("[0-9a-f]{64}");

    private final Path record;
    /** By the token's hash. */
    private final Map<String, Sighting> sightings = new TreeMap<>();
    /** By line. */
    private final Map<BigInteger, Instant> replaced = new TreeMap<>();

    private boolean hasSeenOtherToken;
    private String saved = "";

    TokenKeys(Credentials credentials) throws IOException {
        record = credentials.folder().resolve(".tokens-seen");
        if (Files.exists(record)) {
            saved = Files.readString(record);
            hasSeenOtherToken = true;
            try {
                saved.lines().map(Splitter.on(' ')::splitToList).forEach(this::read);
            } catch (NumberFormatException | DateTimeException | IndexOutOfBoundsException e) {
                throw new IOException(record + " is damaged. Delete it, and give the peer new tokens", e);
            }
        }
    }

    private void read(List<String> words) {
        BigInteger line = new BigInteger(words.get(0), 16);
        Instant time = Instant.parse(words.get(1));
        if (words.get(2).equals("replaced")) {
            replaced.put(line, time);
        } else {
            sightings.put(words.get(3), new Sighting(new Place(line, words.get(2)), time));
        }
    }

    /** The authority's own tokens need no record. */
    synchronized void save() throws IOException {
        StringBuilder text = new StringBuilder();
        replaced.forEach((line, time) -> text.append("%x %s replaced\n".formatted(line, time)));
        sightings.forEach((hash, first) ->
                text.append("%x %s %s %s\n".formatted(first.place.line, first.time, first.place.file, hash)));
        if (hasSeenOtherToken && !saved.contentEquals(text)) {
            PrivateFiles.writeForFoldersOwner(record, text.toString());
            saved = text.toString();
        }
    }

    static String newToken(BigInteger line) {
        return HexFormat.of().toHexDigits(line.longValue())
                + Authority.newSecret().strip().substring(LINE_DIGITS);
    }

    /** Whether it has come with a key that is not that of this certificate, and has been replaced. */
    boolean isOfReplacedKey(String token, X509Certificate own, Revoked revoked) {
        if (lineOf(token) instanceof BigInteger line) {
            if (line.equals(Revoked.lineOf(own))) {
                return false;
            }
            if (revoked.hasLine(line)) {
                return true;
            }
        }
        return wasSeenWithReplacedKey(token);
    }

    private static @Nullable BigInteger lineOf(String token) {
        return MADE.matcher(token).matches() ? new BigInteger(token.substring(0, LINE_DIGITS), 16) : null;
    }

    synchronized void seen(X509Certificate own, String file, @Nullable String token) {
        Place place = new Place(Revoked.lineOf(own), file);
        boolean isFirst =
                sightings.values().stream().noneMatch(known -> known.place().equals(place));
        if (token != null) {
            sightings.putIfAbsent(hash(token), new Sighting(place, isFirst ? Instant.MIN : Instant.now()));
            hasSeenOtherToken |= !place.line.equals(lineOf(token));
        }
    }

    /** Takes the authority's word that the peer had this line at that time. The others have been replaced, if they are revoked. */
    synchronized void replacedBy(BigInteger present, Revoked revoked, Instant time) {
        sightings.values().stream()
                .map(first -> first.place.line)
                .filter(line -> !line.equals(present) && revoked.hasLine(line))
                .forEach(line -> replaced.putIfAbsent(line, time));
    }

    /** One that first came after its key was replaced is the next key's, and is early. */
    private synchronized boolean wasSeenWithReplacedKey(String token) {
        Sighting first = replaced.isEmpty() ? null : sightings.get(hash(token));
        return first != null
                && first.time().isBefore(replaced.getOrDefault(first.place().line(), Instant.MIN));
    }

    private static String hash(String token) {
        return Hashing.sha256().hashString(token, UTF_8).toString();
    }
}
