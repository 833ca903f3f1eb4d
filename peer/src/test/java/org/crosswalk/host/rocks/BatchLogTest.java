package org.crosswalk.host.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.crosswalk.core.store.Store.Write;
import org.crosswalk.host.process.NativeLibraries;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Closing a store flushes nothing, so it leaves the files as a killed process does. */
class BatchLogTest {
    private static final byte[] LATEST = {(byte) 0xff};
    private static final int SECTOR_BYTES = 512;

    /** Batch 1, which puts 8, 9 under the key 7 and deletes the key 6, without a marker. */
    private static final String RECORD = "bf93ddb4" + "00000020" + "0000000000000001" + "0000000000000000"
            + "000000000000000003000000" + "0100080000000000000001" + "010107020809" + "000106";

    @TempDir
    Path folder;

    @BeforeAll
    static void loadLibraries() throws IOException {
        NativeLibraries.load();
    }

    @Test
    void aPowerCutKeepsAPrefixWithAllThatWasSynced() throws IOException {
        Random random = new Random(3);
        int kept = 0;
        int lost = 0;
        for (int cut = 0; cut < 40; cut++) {
            int written = kept;
            int synced;
            byte[] durable;
            Path segment;
            try (RocksStore store = RocksStore.open(folder)) {
                written = write(store, written, random.nextInt(4), 900);
                store.sync();
                synced = written;
                segment = segments().getLast();
                durable = Files.readAllBytes(segment);
                written = write(store, written, random.nextInt(6), 900);
            }
            Files.write(segment, torn(durable, Files.readAllBytes(segment), random));
            kept = batchesKept();
            assertThat(kept).isBetween(synced, written);
            lost += written - kept;
        }
        assertThat(lost).isPositive();
    }

    @Test
    void batchesThatRepeatThemselvesTakeLessRoomAndComeBackWhole() throws IOException {
        byte[] text = "Introduction to law. ".repeat(1_000).getBytes(StandardCharsets.UTF_8);
        try (RocksStore store = RocksStore.open(folder)) {
            store.write(List.of(new Write(key(1), text)));
            store.write(List.of(new Write(key(2), key(2))));
            store.sync();
        }
        assertThat(BatchLog.readAfter(folder, 0)).hasSize(2).allMatch(batch -> batch.length < text.length / 10);
        try (RocksStore store = RocksStore.open(folder)) {
            assertThat(store.get(key(1))).isEqualTo(text);
            assertThat(store.get(key(2))).isEqualTo(key(2));
        }
    }

    @Test
    void anOlderLogIsNotLaidOverWhatWasFlushedSince(@TempDir Path other) throws IOException {
        byte[] durable;
        try (RocksStore store = RocksStore.open(folder)) {
            write(store, 0, 2, 10);
            store.sync();
            durable = Files.readAllBytes(segments().getLast());
            write(store, 2, 3, 10);
            store.copyTo(other.resolve("copy"));
        }
        Files.write(segments().getLast(), durable);
        assertThat(batchesKept()).isEqualTo(5);
    }

    @Test
    void segmentsGoOnceTheyAreFlushedAndNoSooner() throws IOException {
        try (RocksStore store = RocksStore.open(folder)) {
            write(store, 0, 190, BatchLog.SEGMENT_BYTES / 8);
        }
        assertThat(segments()).hasSizeBetween(2, 14);
        assertThat(batchesKept()).isEqualTo(190);
        assertThat(segments()).hasSize(1);
    }

    /** What lies behind the last record is then no zeros, but whole records and spares of the same lengths. */
    @Test
    void aFlushedSegmentIsWrittenOverAndNothingOfItComesBack(@TempDir Path cut) throws IOException {
        Random random = new Random(5);
        try (BatchLog log = new BatchLog(folder, 0)) {
            for (int filled = 0; filled < 2; filled++) {
                while (!log.isSegmentFull()) {
                    log.append(RocksStoreTest.bytes(random, 9_000));
                    log.syncWithSpare();
                }
                if (filled == 0) {
                    log.roll(0);
                }
            }
            long flushed = log.nextNumber() - 1;
            byte[] old = Files.readAllBytes(segments().getFirst());
            log.roll(flushed);
            assertThat(segments()).hasSize(2);
            Path segment = segments().getLast();
            assertThat(Arrays.equals(Files.readAllBytes(segment), old)).isTrue();
            assertThat(BatchLog.readAfter(folder, flushed)).isEmpty();

            List<byte[]> batches = new ArrayList<>();
            for (int synced = 0; synced < 8; synced++) {
                byte[] durable = Files.readAllBytes(segment);
                batches.add(RocksStoreTest.bytes(random, 9_000));
                log.append(batches.getLast());
                log.syncWithSpare();
                assertThat(BatchLog.readAfter(folder, flushed)).containsExactlyElementsOf(batches);
                Files.write(cut.resolve(segment.getFileName()), torn(durable, Files.readAllBytes(segment), random));
                List<byte[]> kept = BatchLog.readAfter(cut, flushed);
                assertThat(kept).containsExactlyElementsOf(batches.subList(0, Math.max(synced, kept.size())));
            }
            assertThat(segment).hasSize(old.length);
        }
    }

    @Test
    void aMissingSegmentIsRefusedAndNothingIsTouched() throws IOException {
        try (RocksStore store = RocksStore.open(folder)) {
            write(store, 0, 5, BatchLog.SEGMENT_BYTES / 2);
            store.sync();
        }
        assertThat(segments()).hasSize(3);
        for (Path segment : segments()) {
            Path mislaid = Files.move(segment, folder.resolve("mislaid"));
            assertRefused();
            Files.move(mislaid, segment);
        }
        assertThat(batchesKept()).isEqualTo(5);
    }

    @Test
    void laterRecordsShowDamageWhenAPowerCutHasTakenTheMark() throws IOException {
        try (RocksStore store = RocksStore.open(folder)) {
            write(store, 0, 1, 10);
            store.sync();
            write(store, 1, 1, 10);
        }
        Files.delete(folder.resolve("synced-v2"));
        for (int offset = 0; offset < 60; offset++) {
            RocksStoreTest.flipByte(segments().getLast(), offset);
            assertRefused();
            RocksStoreTest.flipByte(segments().getLast(), offset);
        }
        assertThat(batchesKept()).isEqualTo(2);
    }

    /** The power cut takes the mark back to what it was before, unless the JVM has recorded a sync of it, after that of the log. */
    @Test
    void damageToTheLastSyncedRecordShowsAfterAPowerCut(@TempDir Path other) throws IOException {
        Path mark = folder.resolve("synced-v2");
        Path events = other.resolve("syncs.jfr");
        byte[] before;
        try (RocksStore store = RocksStore.open(folder);
                Recording recording = new Recording()) {
            before = Files.readAllBytes(mark);
            write(store, 0, 1, 10);
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            store.sync();
            recording.stop();
            recording.dump(events);
        }
        List<String> synced = RecordingFile.readAllEvents(events).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> event.getString("path"))
                .filter(path -> path != null && path.startsWith(folder.toString()))
                .toList();
        Path flushesMark = Blocks.isExt4WithoutJournal(folder) ? folder : mark;
        String log = segments().getLast().toString();
        if (!synced.equals(List.of(log, mark.toString())) && !synced.equals(List.of(log, flushesMark.toString()))) {
            Files.write(mark, before);
        }
        RocksStoreTest.flipByte(segments().getLast(), 30);

        assertRefused();
    }

    @Test
    void damageToTheLastRelayedRecordsIsMendedAfterAPowerCut() throws IOException {
        int end = relay(3, 1_500);
        Files.delete(folder.resolve("synced-hint-v1"));
        for (int offset = end / 3; offset < 4 * Blocks.BYTES; offset += 97) {
            RocksStoreTest.flipByte(segments().getLast(), offset);
            assertThat(BatchLog.readAfter(folder, 0)).hasSize(3);
            RocksStoreTest.flipByte(segments().getLast(), offset);
        }
        byte[] bytes = Files.readAllBytes(segments().getLast());
        Arrays.fill(bytes, Blocks.BYTES, 2 * Blocks.BYTES, (byte) 0);
        Files.write(segments().getLast(), bytes);
        assertThat(batchesKept()).isEqualTo(3);
    }

    @Test
    void aWriteThroughTheCacheIsNotTakenForADirectOne() throws IOException {
        assertThat(Blocks.isCached(Files.write(folder.resolve("buffered"), new byte[Blocks.BYTES])))
                .isTrue();
    }

    @Test
    void relayedRecordsThatAreGoneWithTheirSpareAreRefused() throws IOException {
        int end = relay(3, 1_500);
        Files.write(
                segments().getLast(),
                Arrays.copyOf(Files.readAllBytes(segments().getLast()), end - 100));
        assertRefused();
    }

    /** Any sectors of the last write may be missing, and then hold what they did before, which may be an earlier spare. */
    @Test
    void aPowerCutInARelayedSyncKeepsAllEarlierOnes() throws IOException {
        Random random = new Random(4);
        try (BatchLog log = new BatchLog(folder, 0)) {
            List<byte[]> batches = new ArrayList<>();
            Path cut = Files.createDirectory(folder.resolve("cut"));
            for (int sync = 0; sync < 60; sync++) {
                int synced = batches.size();
                byte[] durable = Files.readAllBytes(segments().getLast());
                for (int more = 1 + random.nextInt(3); more > 0; more--) {
                    batches.add(RocksStoreTest.bytes(random, random.nextInt(sync % 20 == 9 ? 300_000 : 5_000)));
                    log.append(batches.getLast());
                }
                log.syncWithSpare();
                assertThat(BatchLog.readAfter(folder, 0)).containsExactlyElementsOf(batches);
                Files.write(
                        cut.resolve(segments().getLast().getFileName()),
                        torn(durable, Files.readAllBytes(segments().getLast()), random));
                List<byte[]> kept = BatchLog.readAfter(cut, 0);
                assertThat(kept).containsExactlyElementsOf(batches.subList(0, Math.max(synced, kept.size())));
            }
        }
    }

    private static byte[] torn(byte[] durable, byte[] bytes, Random random) {
        byte[] before = Arrays.copyOf(durable, bytes.length);
        for (int at = 0; at + SECTOR_BYTES <= bytes.length; at += SECTOR_BYTES) {
            if (random.nextInt(4) == 0) {
                System.arraycopy(before, at, bytes, at, SECTOR_BYTES);
            }
        }
        return bytes;
    }

    /** Returns about where the records end. */
    private int relay(int count, int bytes) throws IOException {
        try (RocksStore store = RocksStore.open(folder)) {
            for (int last = 0; last < count; last++) {
                write(store, last, 1, bytes);
                store.syncRelayed();
            }
        }
        return count * bytes;
    }

    @Test
    void theLogOfFormat4IsReplayedUnlessItIsDamaged() throws IOException, RocksDBException {
        try (Options options = new Options().setCreateIfMissing(true);
                RocksDB db = RocksDB.open(options, folder.toString());
                SyncMark mark = new SyncMark(folder.resolve("synced-v1"))) {
            db.put(LATEST, key(0));
            mark.write(db.getLatestSequenceNumber());
        }
        RocksStoreTest.flipByte(folder.resolve("000004.log"), 20);
        assertRefused();
        RocksStoreTest.flipByte(folder.resolve("000004.log"), 20);
        RocksStore.open(folder).close();
        try (RocksStore store = RocksStore.open(folder)) {
            assertThat(store.get(LATEST)).isEqualTo(key(0));
        }
    }

    /** If this fails, the segments need a new name, and the folder a new format. */
    @Test
    void theEncodingIsThatOfItsVersion() throws IOException {
        try (RocksStore store = RocksStore.open(folder)) {
            store.write(List.of(new Write(new byte[] {7}, new byte[] {8, 9}), new Write(new byte[] {6}, null)));
        }
        String hex = HexFormat.of().formatHex(Files.readAllBytes(segments().getFirst()), 0, 65);
        assertThat(segments().getFirst()).hasFileName("batches-v2-" + hex.substring(0, 16) + "-1.log");
        assertThat(hex.substring(16)).isEqualTo(RECORD + "00");
    }

    @Test
    void theLogOfFormat11IsReplayedWhateverLiesBehindIt() throws IOException {
        RocksStore.open(folder).close();
        Files.delete(segments().getFirst());
        Files.write(
                folder.resolve("batches-v1-1.log"),
                Bytes.concat(HexFormat.of().parseHex(RECORD + "00"), likeARecord()));
        try (RocksStore store = RocksStore.open(folder)) {
            assertThat(store.get(new byte[] {7})).containsExactly(8, 9);
        }
        assertThat(folder.resolve("batches-v1-1.log")).doesNotExist();
    }

    /** The remains of a spare begin in the middle of a batch. */
    @Test
    void noTextPassesForARecord() throws IOException {
        byte[] text = Bytes.concat(Collections.nCopies(800, likeARecord()).toArray(byte[][]::new));
        try (BatchLog log = new BatchLog(folder, 0)) {
            for (byte[] batch : List.of(LATEST, text, LATEST)) {
                log.append(batch);
                log.syncWithSpare();
            }
        }
        assertThat(BatchLog.readAfter(folder, 0)).containsExactly(LATEST, text, LATEST);
    }

    /** Summing each of these would take 4 TB, and so minutes on any machine. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aTornRecordThatIsFullOfPlausibleLengthsIsOnlyRead() throws IOException {
        ByteBuffer batch = ByteBuffer.allocate(16 << 20);
        while (batch.hasRemaining()) {
            batch.putLong(8 << 20).putLong(1);
        }
        try (BatchLog log = new BatchLog(folder, 0)) {
            log.append(LATEST);
            log.sync();
            log.append(batch.array());
            assertThat(BatchLog.readAfter(folder, 0)).containsExactly(LATEST);
        }
    }

    /** An empty first batch, which says that a million had been synced. */
    private static byte[] likeARecord() {
        ByteBuffer record = ByteBuffer.allocate(24).putLong(0).putLong(1).putLong(1_000_000);
        return record.putInt(
                        0, Hashing.crc32c().hashBytes(record.array(), 4, 20).asInt())
                .array();
    }

    /** Batch n puts a key of its own, and n under {@link #LATEST}. Returns the last n. */
    private static int write(RocksStore store, int last, int count, int bytes) {
        for (int n = last + 1; n <= last + count; n++) {
            store.write(
                    List.of(new Write(key(n), RocksStoreTest.bytes(new Random(n), bytes)), new Write(LATEST, key(n))));
        }
        return last + count;
    }

    /** Fails unless the store holds the first so many batches, whole, and nothing else. */
    private int batchesKept() throws IOException {
        try (RocksStore store = RocksStore.open(folder)) {
            List<byte[]> keys = new ArrayList<>();
            store.scan(new byte[0], LATEST, (key, value) -> {
                keys.add(key);
                assertThat(key).isEqualTo(key(keys.size()));
                assertThat(value).isEqualTo(RocksStoreTest.bytes(new Random(keys.size()), value.length));
                return true;
            });
            assertThat(store.get(LATEST)).isEqualTo(keys.isEmpty() ? null : keys.getLast());
            return keys.size();
        }
    }

    private void assertRefused() throws IOException {
        Map<Path, Integer> before = contents();
        assertThatThrownBy(() -> RocksStore.open(folder))
                .hasMessageContaining("lost writes that were synced")
                .isInstanceOfSatisfying(
                        StoreException.class,
                        problem -> assertThat(problem.isDamage()).isTrue());
        assertThat(contents()).isEqualTo(before);
    }

    private Map<Path, Integer> contents() throws IOException {
        Map<Path, Integer> contents = new TreeMap<>();
        for (Path file : files("(?!LOG).*")) {
            contents.put(file, Arrays.hashCode(Files.readAllBytes(file)));
        }
        return contents;
    }

    private List<Path> segments() throws IOException {
        return files("batches-.*").stream()
                .sorted(Comparator.comparing(
                        file -> Long.valueOf(file.toString().replaceAll(".*-|\\.log", ""))))
                .toList();
    }

    private List<Path> files(String pattern) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().matches(pattern))
                    .sorted()
                    .toList();
        }
    }

    private static byte[] key(int n) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(n).array();
    }
}
