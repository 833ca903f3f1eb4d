package org.crosswalk.host.driver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.logging.Logger;
import org.crosswalk.core.ciphers.KeyedHash;
import org.crosswalk.host.credentials.PrivateFiles;

/**
 * Keyed hashes of the ids of the latest requests, kept with the credentials. By them an old copy of the data tells a request that the lost
 * disk has committed from a new one, with no neighbour. One that is missing here is committed twice and reported, so no note has to be
 * synced or to succeed.
 */
final class RecentRequests {
    /** At least so many are kept, and at most twice as many. */
    static final int USUAL_COUNT = 500_000;

    private static final Logger LOG = Logger.getLogger("store");

    private final Path newer;
    private final Path older;
    private final HashFunction hash;
    private final int perFile;
    /** How many the newer file has, or -1 if it has yet to be looked at. */
    private long count = -1;

    private boolean hasFailed;

    RecentRequests(Path folder, byte[] peerKey, int perFile) {
        this.perFile = perFile;
        newer = folder.resolve(".requests");
        older = folder.resolve(".requests-older");
        hash = Hashing.hmacSha256(KeyedHash.deriveKey(peerKey, "requests"));
    }

    /** Before the client is answered. */
    synchronized void note(String id) {
        try {
            if (count < 0) {
                open();
            }
            if (count >= perFile) {
                Files.move(newer, older, REPLACE_EXISTING);
                open();
            }
            Files.write(newer, Longs.toByteArray(hashOf(id)), APPEND);
            count++;
            hasFailed = false;
        } catch (IOException e) {
            if (!hasFailed) {
                LOG.warning("cannot write " + newer + ", so a restored copy may commit a request again: " + e);
            }
            count = -1;
            hasFailed = true;
        }
    }

    /** It drops what a crash has left of a last note. */
    private void open() throws IOException {
        long[] kept = read(newer);
        ByteBuffer bytes = ByteBuffer.allocate(kept.length * Long.BYTES);
        bytes.asLongBuffer().put(kept);
        PrivateFiles.write(newer, draft -> Files.write(draft, bytes.array()));
        count = kept.length;
    }

    /** Whether an id is among those that have been noted so far. */
    synchronized Predicate<String> noted() throws IOException {
        long[] all = Longs.concat(read(older), read(newer));
        Arrays.sort(all);
        return id -> Arrays.binarySearch(all, hashOf(id)) >= 0;
    }

    private long hashOf(String id) {
        return hash.hashString(id, UTF_8).asLong();
    }

    private static long[] read(Path file) throws IOException {
        LongBuffer notes = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0])
                .asLongBuffer();
        long[] all = new long[notes.remaining()];
        notes.get(all);
        return all;
    }
}
