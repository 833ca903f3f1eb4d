package org.crosswalk.host.rocks;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The numbered batches that RocksDB may not yet have flushed, in {@link Segment}s. A segment is named for its first
 * number, and is begun only when all earlier batches are durable. One thread uses it.
 *
 * <p>A power cut may tear what was not synced, and damage to the last synced batches must not pass for that. So a sync either
 * {@linkplain #sync moves a mark} after them, or {@linkplain #syncWithSpare writes them twice}.
 */
final class BatchLog implements AutoCloseable {
    static final int SEGMENT_BYTES = 4 << 20;

    /** A flush frees a few segments at once. */
    private static final int MOST_LEFT_FOR_LATER = 2;

    private static final String MARK = "synced-v2";

    /** Like the mark, but never synced. It is for the syncs that leave the mark behind, and outlasts only a crash of the process. */
    private static final String HINT = "synced-hint-v1";

    /** @param marker in hexadecimal, and empty until format 11 */
    private record Name(long firstNumber, String marker) {
        static final Pattern PATTERN = Pattern.compile("batches-(?:v1|v2-([0-9a-f]{16}))-(\\d{1,18})\\.log");

        String text() {
            return "batches-" + (marker.isEmpty() ? "v1" : "v2-" + marker) + "-" + firstNumber + ".log";
        }
    }

    private static final SecureRandom MARKERS = new SecureRandom();

    private final Path folder;
    private final SyncMark mark;
    private final ByteBuffer tail = Segment.newTail();
    private final List<Name> names = new ArrayList<>();
    private Segment segment;
    private long last;
    private long synced;
    private long marked;
    private @Nullable FileChannel hint;

    /** Replaces the log that is there, all of which RocksDB must have flushed. */
    BatchLog(Path folder, long flushed) throws IOException {
        this.folder = folder;
        last = flushed;
        synced = flushed;
        marked = flushed;
        Files.deleteIfExists(folder.resolve(HINT));
        mark = new SyncMark(folder.resolve(MARK));
        try {
            mark.write(flushed);
            for (Name name : namesIn(folder)) {
                Files.delete(folder.resolve(name.text()));
            }
            segment = beginSegment(null, true);
        } catch (IOException e) {
            mark.close();
            throw e;
        }
    }

    /**
     * Returns the batches that follow the flushed one, up to where a power cut has torn the log. It changes nothing.
     *
     * @throws StoreException if one is missing that had been synced
     */
    static List<byte[]> readAfter(Path folder, long flushed) throws IOException {
        List<byte[]> unflushed = new ArrayList<>();
        long synced = Math.max(SyncMark.read(folder.resolve(MARK)), SyncMark.read(folder.resolve(HINT)));
        for (Name name : namesIn(folder)) {
            long first = name.firstNumber;
            Segment.Found found = Segment.read(
                    folder.resolve(name.text()), first, HexFormat.of().parseHex(name.marker));
            long known = flushed + unflushed.size() + 1 - first;
            if (known >= 0) {
                found.batches().stream().skip(known).forEach(unflushed::add);
            }
            synced = Math.max(synced, Math.max(first - 1, found.synced()));
        }
        if (flushed + unflushed.size() < synced) {
            throw StoreException.lostWrites();
        }
        return unflushed;
    }

    static boolean isIn(Path folder) throws IOException {
        return Files.exists(folder.resolve(MARK)) || !namesIn(folder).isEmpty();
    }

    long nextNumber() {
        return last + 1;
    }

    void append(byte[] batch) throws IOException {
        segment.append(++last, synced, batch);
    }

    void sync() throws IOException {
        if (synced < last) {
            segment.sync();
            synced = last;
        }
        if (marked < synced) {
            mark.write(synced);
            marked = synced;
        }
    }

    /** It flushes the disk once, where {@link #sync} does so twice, unless there is much to write. */
    void syncWithSpare() throws IOException {
        if (synced == last) {
            return;
        } else if (!segment.hasRoomForSpare()) {
            sync();
            return;
        }
        segment.syncWithSpare();
        synced = last;
        hint = hint != null ? hint : FileChannel.open(folder.resolve(HINT), CREATE, WRITE);
        hint.write(SyncMark.encode(synced), 0);
    }

    boolean isSegmentFull() {
        return segment.usedBytes() >= SEGMENT_BYTES;
    }

    /**
     * Goes on in a new segment. One that holds nothing after the flushed batch is used again for that, which spares the disk the zeros and, where
     * it discards freed blocks, a wait. Of further such ones a few are left for the next times.
     */
    void roll(long flushed) throws IOException {
        sync();
        segment.close();
        Path used = null;
        while (used == null && isFlushed(0, flushed)) {
            Path oldest = folder.resolve(names.getFirst().text());
            if (isFlushed(1 + MOST_LEFT_FOR_LATER, flushed) || Files.size(oldest) > 2L * SEGMENT_BYTES) {
                Files.delete(oldest);
            } else {
                used = oldest;
            }
            names.removeFirst();
        }
        segment = beginSegment(used, false);
    }

    /** The last segment never counts as flushed, so that the log always has a file. */
    private boolean isFlushed(int index, long flushed) {
        return index + 1 < names.size() && names.get(index + 1).firstNumber <= flushed + 1;
    }

    @Override
    public void close() throws IOException {
        try (mark;
                var _ = hint) {
            segment.close();
        }
    }

    private Segment beginSegment(@Nullable Path used, boolean isFirst) throws IOException {
        byte[] marker = new byte[Segment.MARKER_BYTES];
        MARKERS.nextBytes(marker);
        names.add(new Name(nextNumber(), HexFormat.of().formatHex(marker)));
        return new Segment(folder, names.getLast().text(), marker, tail, isFirst, used);
    }

    private static List<Name> namesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> Name.PATTERN.matcher(file.getFileName().toString()))
                    .filter(Matcher::matches)
                    .map(name -> new Name(Long.parseLong(name.group(2)), Objects.requireNonNullElse(name.group(1), "")))
                    .sorted(Comparator.comparingLong(Name::firstNumber))
                    .toList();
        }
    }
}
