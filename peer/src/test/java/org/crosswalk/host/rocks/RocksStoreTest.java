package org.crosswalk.host.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.store.Store;
import org.crosswalk.core.store.Store.Write;
import org.crosswalk.host.process.NativeLibraries;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class RocksStoreTest {
    @TempDir
    Path folder;

    @BeforeAll
    static void loadLibraries() throws IOException {
        NativeLibraries.load();
    }

    @Test
    void behavesLikeASortedMapAcrossNestedScansAndRestarts() throws IOException {
        Random random = new Random(1);
        NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
        // Each opening turns the log into a table file, so later rounds read through several.
        for (int opening = 0; opening < 12; opening++) {
            try (RocksStore store = RocksStore.open(folder);
                    ExecutorService syncer = Executors.newSingleThreadExecutor()) {
                for (int round = 0; round < 150; round++) {
                    List<Write> writes = new ArrayList<>();
                    for (int i = random.nextInt(20); i > 0; i--) {
                        Write write = new Write(
                                key(random), random.nextInt(3) == 0 ? null : bytes(random, random.nextInt(600)));
                        writes.add(write);
                        model.compute(write.key(), (_, _) -> write.value());
                    }
                    store.write(random.nextInt(4) == 0 ? writes : sorted(writes));
                    if (random.nextInt(4) == 0) {
                        syncer.execute(store::syncRelayed);
                    }
                    for (int i = random.nextInt(5); i > 0; i--) {
                        byte[] key = writes.isEmpty() || random.nextBoolean()
                                ? key(random)
                                : writes.get(random.nextInt(writes.size())).key();
                        assertThat(store.get(key)).isEqualTo(model.get(key));
                        compareScan(store, model, random, 2);
                    }
                }
            }
        }
    }

    /** As the engine gives them. Only such a batch waits for its sync before RocksDB gets it. */
    private static List<Write> sorted(List<Write> writes) {
        NavigableMap<byte[], Write> last = new TreeMap<>(Arrays::compareUnsigned);
        writes.forEach(write -> last.put(write.key(), write));
        return List.copyOf(last.values());
    }

    /** With a lower priority they get next to no time beside a long query, and RocksDB then slows all writes down. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void compactionsRunWithThePriorityOfTheProcess() throws IOException {
        // Each opening makes a table file, and a few of those are compacted.
        for (int opening = 0; opening < 12; opening++) {
            try (RocksStore store = RocksStore.open(folder)) {
                store.write(List.of(new Write(new byte[] {1}, new byte[] {(byte) opening})));
            }
        }
        List<String> ofCompactions = new ArrayList<>();
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                if (isCompacting(thread)) {
                    ofCompactions.add(scheduling(thread));
                }
            }
        }
        assertThat(ofCompactions).isNotEmpty().containsOnly(scheduling(Path.of("/proc/self")));
    }

    private static boolean isCompacting(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).startsWith("rocksdb:low");
        } catch (IOException _) {
            return false; // It has ended meanwhile, which those never do.
        }
    }

    /** A thread's niceness and policy, which are the fields 19 and 41 of its state. */
    private static String scheduling(Path thread) throws IOException {
        String state = Files.readString(thread.resolve("stat"));
        String[] fromThird = state.substring(state.lastIndexOf(')') + 2).split(" ", -1);
        return fromThird[19 - 3] + " " + fromThird[41 - 3];
    }

    private static void compareScan(Store store, NavigableMap<byte[], byte[]> model, Random random, int nesting) {
        byte[] from = key(random);
        byte[] to = end(from, random);
        int limit = 1 + random.nextInt(40);
        List<String> seen = new ArrayList<>();
        store.scan(from, to, (key, value) -> {
            seen.add(entry(key, value));
            if (nesting > 0 && random.nextInt(20) == 0) {
                compareScan(store, model, random, nesting - 1);
            }
            return seen.size() < limit;
        });
        assertThat(seen)
                .isEqualTo(model.tailMap(from).entrySet().stream()
                        .takeWhile(entry -> Arrays.compareUnsigned(entry.getKey(), to) < 0)
                        .limit(limit)
                        .map(entry -> entry(entry.getKey(), entry.getValue()))
                        .toList());
    }

    /** Most ranges end at the edge of what the filters can serve, or just beside it. */
    private static byte[] end(byte[] from, Random random) {
        if (random.nextInt(4) == 0) {
            return random.nextInt(5) == 0 ? Arrays.copyOf(key(random), 700) : key(random);
        }
        int last = Math.max(0, from.length - 1 - random.nextInt(4));
        byte[] to = Arrays.copyOf(from, last + 1 + (random.nextInt(3) == 0 ? 1 : 0));
        to[last] += (byte) (1 + random.nextInt(2));
        return to;
    }

    @Test
    void aSyncBesideTheWriterCoversAllThatWasWrittenBeforeIt() throws Exception {
        Random random = new Random(3);
        try (RocksStore store = RocksStore.open(folder)) {
            AtomicInteger written = new AtomicInteger();
            Semaphore room = new Semaphore(0);
            // They fill two segments and no memtable, so the log keeps them all.
            CompletableFuture<?> writer = CompletableFuture.runAsync(() -> {
                for (; written.get() < 300; written.incrementAndGet()) {
                    room.acquireUninterruptibly();
                    store.write(List.of(new Write(Ints.toByteArray(written.get()), bytes(random, 30_000))));
                }
            });
            for (int round = 0; !writer.isDone(); round++) {
                room.release(20);
                int before = written.get();
                Runnable sync = round % 2 == 0 ? store::sync : store::syncRelayed;
                sync.run();
                assertThat(BatchLog.readAfter(folder, 0).size()).isGreaterThanOrEqualTo(before);
            }
            writer.get();
        }
        try (RocksStore store = RocksStore.open(folder)) {
            assertThat(IntStream.range(0, 300)).allMatch(number -> store.get(Ints.toByteArray(number)) != null);
        }
    }

    @Test
    void noSyncSucceedsAfterOneHasFailed() throws IOException {
        try (RocksStore store = RocksStore.open(folder)) {
            store.write(List.of(new Write(new byte[] {1}, new byte[] {1})));
            Path segment = firstSegment();
            Files.move(segment, folder.resolve("mislaid"));
            assertThatThrownBy(store::sync).isInstanceOf(StoreException.class);
            Files.move(folder.resolve("mislaid"), segment);
            assertThatThrownBy(store::sync).isInstanceOf(StoreException.class);
        }
    }

    @Test
    void dropsATornTailAndKeepsWhatWasSynced() throws IOException {
        writeSyncedThenUnsynced();
        try (RandomAccessFile log = new RandomAccessFile(firstSegment().toFile(), "rw")) {
            log.setLength(2000);
        }
        assertOnlySyncedSurvives();
    }

    @Test
    void dropsAnUnsyncedTailThatHasAHole() throws IOException {
        writeSyncedThenUnsynced();
        flipByte(firstSegment(), 1500);
        assertOnlySyncedSurvives();
    }

    @Test
    void refusesALogWhoseSyncedPartIsDamaged() throws IOException {
        writeSyncedThenUnsynced();
        flipByte(firstSegment(), 500);
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(() -> RocksStore.open(folder)).hasMessageContaining("lost writes that were synced");
        }
    }

    @Test
    void leavesADamagedStoreAsItWasSoThatItCanBeMended() throws IOException {
        writeSyncedThenUnsynced();
        flipByte(firstSegment(), 500);
        assertThatThrownBy(() -> RocksStore.open(folder)).hasMessageContaining("the store is damaged");
        flipByte(firstSegment(), 500);

        Path current = Files.move(folder.resolve("CURRENT"), folder.resolve("mislaid"));
        assertThatThrownBy(() -> RocksStore.open(folder)).hasMessageContaining("the store is damaged");
        Files.move(current, folder.resolve("CURRENT"));
        try (RocksStore store = RocksStore.open(folder)) {
            assertThat(store.get("synced".getBytes(UTF_8))).hasSize(1000);
            assertThat(store.get("unsynced".getBytes(UTF_8))).hasSize(1000);
        }
    }

    @Test
    void refusesAListOfFilesThatHasLostItsEnd(@TempDir Path other) throws IOException {
        Path manifest = folder.resolve("MANIFEST-000005");
        long lengthBefore;
        try (RocksStore store = RocksStore.open(folder)) {
            store.write(List.of(new Write(new byte[] {1}, new byte[] {1})));
            lengthBefore = Files.size(manifest);
            // A copy moves the log into a table file, which the manifest then lists.
            store.copyTo(other.resolve("copy"));
            // These fill segments, and so the one with the first write is dropped.
            store.write(List.of(new Write(new byte[] {2}, new byte[BatchLog.SEGMENT_BYTES])));
            store.copyTo(other.resolve("second copy"));
            store.write(List.of(new Write(new byte[] {2}, new byte[BatchLog.SEGMENT_BYTES])));
            store.sync();
        }
        byte[] whole = Files.readAllBytes(manifest);
        Files.write(manifest, Arrays.copyOf(whole, (int) lengthBefore + 3));
        assertThatThrownBy(() -> RocksStore.open(folder)).hasMessageContaining("the store is damaged");
        Files.write(manifest, whole);
        try (RocksStore store = RocksStore.open(folder)) {
            assertThat(store.get(new byte[] {1})).containsExactly(1);
        }
    }

    @Test
    void neverServesADamagedTableFile() throws IOException {
        writeSyncedThenUnsynced();
        RocksStore.open(folder).close();
        flipByte(fileEndingIn(".sst"), 100);
        assertThatThrownBy(() -> {
                    try (RocksStore store = RocksStore.open(folder)) {
                        store.get("synced".getBytes(UTF_8));
                    }
                })
                .isInstanceOf(StoreException.class)
                .hasMessageContaining("the store is damaged");
    }

    private void writeSyncedThenUnsynced() throws IOException {
        Random random = new Random(2);
        try (RocksStore store = RocksStore.open(folder)) {
            store.write(List.of(new Write("synced".getBytes(UTF_8), bytes(random, 1000))));
            store.sync();
            store.write(List.of(new Write("unsynced".getBytes(UTF_8), bytes(random, 1000))));
        }
    }

    private void assertOnlySyncedSurvives() throws IOException {
        try (RocksStore store = RocksStore.open(folder)) {
            assertThat(store.get("synced".getBytes(UTF_8))).hasSize(1000);
            assertThat(store.get("unsynced".getBytes(UTF_8))).isNull();
        }
    }

    private Path firstSegment() throws IOException {
        return fileEndingIn("-1.log");
    }

    private Path fileEndingIn(String suffix) throws IOException {
        try (var files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .findFirst()
                    .orElseThrow();
        }
    }

    static void flipByte(Path file, int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[offset] ^= 0x55;
        Files.write(file, bytes);
    }

    /** Few keys, so that they are written again, and on both sides of the sign bit. Half of them end near the last filtered byte. */
    private static byte[] key(Random random) {
        int common = random.nextBoolean() ? 0 : Tuning.FILTERED_BYTES - 2;
        byte[] key = new byte[common + 1 + random.nextInt(4)];
        for (int i = common; i < key.length; i++) {
            key[i] = (byte) (random.nextInt(4) * 0x7f + random.nextInt(3));
        }
        return key;
    }

    static byte[] bytes(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static String entry(byte[] key, byte[] value) {
        return HexFormat.of().formatHex(key) + "=" + Arrays.hashCode(value);
    }
}
