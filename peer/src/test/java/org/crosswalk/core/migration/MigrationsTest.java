package org.crosswalk.core.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.core.store.Store;
import org.crosswalk.host.process.NativeLibraries;
import org.crosswalk.host.rocks.RocksStore;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MigrationsTest {
    private static final int RECORDS = 12_000;

    private static final List<Migration> DOUBLE_THEN_ADD_ONE = List.of(
            new Migration(Space.ROW, (batch, key, value) -> batch.put(key, bytes(2 * number(value)))),
            new Migration(Space.ROW, (batch, key, value) -> batch.put(key, bytes(number(value) + 1))));

    @Test
    void eachRecordIsRewrittenOnceAlthoughThePeerDiesAfterEveryWrite(@TempDir Path folder) throws IOException {
        NativeLibraries.load();
        try (RocksStore store = RocksStore.open(folder.resolve("store"))) {
            Batch batch = new Batch(store);
            LongStream.range(0, RECORDS).forEach(i -> batch.put(Space.ROW.key().fixed64(i), bytes(i)));
            Meta meta = new Meta(batch);
            meta.migrations = 0;
            meta.save(batch);
            batch.commit();

            int deaths = 0;
            while (dies(store)) {
                assertThat(++deaths).isLessThan(100);
            }
            Migrations.run(store, DOUBLE_THEN_ADD_ONE);

            assertThat(deaths).as("each migration is cut in its middle").isGreaterThan(4);
            List<Long> found = new ArrayList<>();
            batch.forEach(Space.ROW.key(), (_, value) -> found.add(number(value)));
            assertThat(found)
                    .isEqualTo(LongStream.range(0, RECORDS)
                            .mapToObj(i -> 2 * i + 1)
                            .toList());
        }
    }

    @Test
    void shownWavesLeaveTheSpaceOfTheAliases(@TempDir Path folder) throws IOException {
        NativeLibraries.load();
        try (RocksStore store = RocksStore.open(folder.resolve("store"))) {
            Batch batch = new Batch(store);
            batch.put(Space.ALIAS.key(), Batch.NOTHING);
            batch.put(Space.ALIAS.key().octet('s').fixed64(1), bytes(1));
            batch.put(Space.ALIAS.key().number('s').fixed64(2), Batch.NOTHING);
            Meta meta = new Meta(batch);
            meta.migrations = 0;
            meta.save(batch);
            batch.commit();

            Migrations.run(store);

            assertThat(batch.get(Space.ALIAS.key())).isEmpty();
            assertThat(batch.get(Space.ALIAS.key().octet('s').fixed64(1))).isEqualTo(bytes(1));
            assertThat(batch.get(Space.ALIAS.key().number('s').fixed64(2))).isNull();
            assertThat(batch.get(Space.SHOWN.key().number('s').fixed64(2))).isEmpty();
        }
    }

    @Test
    void anIndexHasACodeUnderItsUsualIdAndOtherEntriesStay(@TempDir Path folder) throws IOException {
        Value code = new Value.Placeholder(7, 0x1234567 << 2 | 3);
        Value id = Unknown.usual(code);
        Value term = new Value.Text("spring");
        byte[] row = Space.ROW.key().number(4).value(code).toBytes();
        NativeLibraries.load();
        try (RocksStore store = RocksStore.open(folder.resolve("store"))) {
            Batch batch = new Batch(store);
            batch.put(entry(term, code).raw(row), Batch.NOTHING);
            batch.put(entry(term, id).raw(row), Batch.NOTHING);
            batch.put(entry(term, term).raw(row), Batch.NOTHING);
            Meta meta = new Meta(batch);
            meta.migrations = 2;
            meta.save(batch);
            batch.commit();

            Migrations.run(store);

            List<byte[]> keys = new ArrayList<>();
            batch.forEach(Space.INDEX.key(), (key, _) -> keys.add(key));
            assertThat(keys)
                    .containsExactlyInAnyOrder(
                            entry(term, id).octet(0x82).raw(row).toBytes(),
                            entry(term, id).raw(row).toBytes(),
                            entry(term, term).raw(row).toBytes());
        }
    }

    private static Encoder entry(Value... values) {
        return Space.INDEX.key().number(4).number(2).tuple(List.of(values));
    }

    @Test
    void noTwoSpacesShareACode() {
        assertThat(Space.values()).extracting(space -> space.code).doesNotHaveDuplicates();
    }

    private static boolean dies(Store store) {
        try {
            Migrations.run(new OneWrite(store), DOUBLE_THEN_ADD_ONE);
            return false;
        } catch (UnsupportedOperationException _) {
            return true;
        }
    }

    private static byte[] bytes(long number) {
        return new Encoder().number(number).toBytes();
    }

    private static long number(byte[] value) {
        return new Decoder(value).number();
    }

    private static final class OneWrite implements Store {
        private final Store store;
        private boolean hasWritten;

        OneWrite(Store store) {
            this.store = store;
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            return store.get(key);
        }

        @Override
        public void scan(byte[] from, byte[] to, Visitor visitor) {
            store.scan(from, to, visitor);
        }

        @Override
        public void write(List<Write> writes) {
            if (hasWritten) {
                throw new UnsupportedOperationException("a second write");
            }
            hasWritten = true;
            store.write(writes);
        }

        @Override
        public void sync() {}
    }
}
