package org.crosswalk.lab.costs;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.crosswalk.core.storage.Space;

/** What the engines of a {@link Bench} have done over some time. */
public final class Costs {
    /** In the order of a report. */
    public enum Count {
        ALLOCATED_BYTES("%.0f B alloc"),
        GETS("%.2f gets"),
        SCANS("%.2f scans"),
        SCANNED_KEYS("%.2f keys scanned"),
        READ_BYTES("%.0f B read"),
        PUTS("%.2f puts"),
        DELETES("%.2f deletes"),
        WRITTEN_BYTES("%.0f B written"),
        CLAIMS("%.2f claims"),
        SENT_BYTES("%.0f B sent"),
        FRAMES("%.2f frames"),
        TURNS("%.2f turns"),
        SYNCS("%.2f syncs"),
        SHOWN_CHANGES("%.2f changes shown");

        private final String format;

        Count(String format) {
            this.format = format;
        }
    }

    private final Map<Count, LongAdder> counts = new EnumMap<>(Count.class);
    private final long[] putsBySpace = new long[Byte.MAX_VALUE + 1];
    private final Map<String, Long> nanosByPeer = new HashMap<>();
    /** Of all that was put, in its order. A change that only saves work leaves it as it is. */
    private final Checksum digest = new CRC32C();

    private long longestTurnNanos;

    public long of(Count what) {
        return counter(what).sum();
    }

    /** All counts, divided by this number. */
    public String per(double by) {
        long nanos = nanosByPeer.values().stream().mapToLong(Long::longValue).sum();
        return Arrays.stream(Count.values())
                .map(what -> what.format.formatted(of(what) / by))
                .collect(Collectors.joining(
                        ", ",
                        "%.1f us, ".formatted(nanos / by / 1e3),
                        "; digest %08x; longest turn %d ms"
                                .formatted(digest.getValue(), longestTurnNanos / 1_000_000)));
    }

    /** The peers that have worked most, each with its milliseconds. */
    public List<String> busiest(int count) {
        return nanosByPeer.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(count)
                .map(each -> each.getKey() + " " + each.getValue() / 1_000_000)
                .toList();
    }

    public String putsBySpace(long by) {
        return bySpace(putsBySpace, (double) by);
    }

    static String bySpace(long[] counts, double by) {
        return Arrays.stream(Space.values())
                .filter(space -> counts[space.code] / by >= 0.005)
                .map(space -> " %s %.2f".formatted(space, counts[space.code] / by))
                .collect(Collectors.joining(
                        "", "%.2f =".formatted(Arrays.stream(counts).sum() / by), ""));
    }

    void add(Count what, long more) {
        counter(what).add(more);
    }

    /** Counting must allocate nothing, since that is counted too. */
    private LongAdder counter(Count what) {
        return counts.computeIfAbsent(what, _ -> new LongAdder());
    }

    void addPut(byte[] key, byte[] value) {
        digest.update(key);
        digest.update(value);
        add(Count.PUTS, 1);
        putsBySpace[key[0]]++;
    }

    void addTurn(String peer, long nanos) {
        add(Count.TURNS, 1);
        nanosByPeer.merge(peer, nanos, Long::sum);
        longestTurnNanos = Math.max(longestTurnNanos, nanos);
    }
}
