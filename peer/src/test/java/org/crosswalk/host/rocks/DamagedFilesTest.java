package org.crosswalk.host.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.store.Store.Write;
import org.crosswalk.host.process.NativeLibraries;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** After random damage to a store's files or to a backup, all that was synced is read back, or an error says what is damaged. */
@Timeout(300)
class DamagedFilesTest {
    private static final int TRIES = Integer.getInteger("seeds", 150);

    /** Below every key that the product writes. */
    private static final byte SPACE = 1;

    private final Random random = new Random(1);
    private final Map<String, String> written = new TreeMap<>();

    @TempDir
    Path folder;

    @BeforeAll
    static void loadLibraries() throws IOException {
        NativeLibraries.load();
    }

    @Test
    void aStoreIsWholeOrCalledDamaged() throws IOException {
        Map<String, byte[]> files = filesOfAStore();
        List<String> names = files.keySet().stream()
                .filter(name -> name.matches("batches.*|synced.*|CURRENT|MANIFEST.*|.*\\.sst"))
                .toList();
        int refused = 0;
        for (int i = 0; i < TRIES; i++) {
            String victim = names.get(i % names.size());
            Path copy = Files.createDirectory(folder.resolve("copy " + i));
            for (Map.Entry<String, byte[]> file : files.entrySet()) {
                Files.write(
                        copy.resolve(file.getKey()),
                        file.getKey().equals(victim) ? damaged(file.getValue(), 0) : file.getValue());
            }
            try {
                assertThat(contents(copy)).as("try %d, at %s", i, victim).isEqualTo(written);
            } catch (StoreException e) {
                assertThat(e).as("try %d, at %s", i, victim).hasMessageContaining("the store is damaged");
                refused++;
            }
        }
        assertThat(refused).isBetween(1, TRIES - 1);
    }

    @Test
    void aBackupIsRestoredWholeOrNotAtAll() throws IOException {
        byte[] backup = backup();
        // Half of the damage goes to the list of files at the end, which has no checksum.
        int listAt = backup.length - 450;
        int refused = 0;
        for (int i = 0; i < TRIES; i++) {
            Path file = Files.write(folder.resolve("damaged.zip"), damaged(backup, i % 2 * listAt));
            Path restored = folder.resolve("restored " + i);
            if (catchThrowable(() -> Backups.restore(file, restored)) instanceof Throwable failure) {
                assertThat(failure).as("try %d", i).hasMessageContaining("is not a whole backup");
                assertThat(restored.resolve("store")).doesNotExist();
                refused++;
            } else {
                assertThat(contents(restored.resolve("store"))).as("try %d", i).isEqualTo(written);
            }
        }
        assertThat(refused).isBetween(1, TRIES - 1);
    }

    @Test
    void aCopyIsWholeOrRefusedIfTheListOfFilesIsDamagedUnderAnOpenStore() throws IOException {
        Path live = folder.resolve("live");
        int refused = 0;
        try (RocksStore store = RocksStore.open(live)) {
            for (int flush = 0; flush < 2; flush++) {
                fill(store, store::sync);
                store.copyTo(folder.resolve("flushed " + flush));
            }
            Path manifest =
                    live.resolve(Files.readString(live.resolve("CURRENT")).strip());
            byte[] whole = Files.readAllBytes(manifest);
            for (int at = 0; at < whole.length; at++) {
                byte[] flipped = whole.clone();
                flipped[at] ^= 0x20;
                Files.write(manifest, flipped);
                Path copy = folder.resolve("copy " + at);
                if (catchThrowable(() -> store.copyTo(copy)) instanceof StoreException failure) {
                    assertThat(failure).hasMessageContaining("no backup was made");
                    assertThat(failure.isDamage()).as("the peer stops").isFalse();
                    refused++;
                } else {
                    assertThat(contents(copy)).as("byte %d", at).isEqualTo(written);
                }
            }
        }
        assertThat(refused).isPositive();
    }

    /** Some batches are flushed, and the log has others, synced in both ways. */
    private Map<String, byte[]> filesOfAStore() throws IOException {
        Path live = folder.resolve("live");
        try (RocksStore store = RocksStore.open(live)) {
            fill(store, store::sync);
        }
        try (RocksStore store = RocksStore.open(live)) {
            fill(store, store::sync);
            fill(store, store::syncRelayed);
            Map<String, byte[]> files = new TreeMap<>();
            try (Stream<Path> paths = Files.list(live)) {
                for (Path file : paths.toList()) {
                    files.put(file.getFileName().toString(), Files.readAllBytes(file));
                }
            }
            return files;
        }
    }

    private byte[] backup() throws IOException {
        Path file = folder.resolve("north.zip");
        try (DataFolder data = DataFolder.open(folder.resolve("live"), "north");
                RocksStore store = RocksStore.open(data.store())) {
            fill(store, () -> {});
            Path copy = data.emptyScratch();
            store.copyTo(copy);
            Backups.write(data, copy, Files.newOutputStream(file));
        }
        return Files.readAllBytes(file);
    }

    private void fill(RocksStore store, Runnable sync) {
        for (int i = 0; i < 20; i++) {
            byte[] key = {SPACE, (byte) random.nextInt(50)};
            byte[] value = RocksStoreTest.bytes(random, 40);
            store.write(List.of(new Write(key, value)));
            sync.run();
            written.put(hex(key), hex(value));
        }
    }

    private static Map<String, String> contents(Path folder) throws IOException {
        Map<String, String> found = new TreeMap<>();
        try (RocksStore store = RocksStore.open(folder)) {
            store.scan(
                    new byte[] {SPACE},
                    new byte[] {SPACE + 1},
                    (key, value) -> found.put(hex(key), hex(value)) == null);
        }
        return found;
    }

    /** It begins at a byte that is not zero, since most of a log is empty. */
    private byte[] damaged(byte[] whole, int from) {
        int[] used =
                IntStream.range(from, whole.length).filter(i -> whole[i] != 0).toArray();
        int at = used[random.nextInt(used.length)];
        byte[] bytes = whole.clone();
        switch (random.nextInt(6)) {
            case 0 -> bytes = Arrays.copyOf(bytes, at);
            case 1 -> Arrays.fill(bytes, at, Math.min(bytes.length, at + 512), (byte) 0);
            case 2 -> Arrays.fill(bytes, at, Math.min(bytes.length, at + 8), (byte) 0xff);
            default -> bytes[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        }
        return bytes;
    }

    private static String hex(byte[] bytes) {
        return HexFormat.of().formatHex(bytes);
    }
}
