package org.crosswalk.host.driver;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.host.sql.Feed;
import org.crosswalk.host.sql.Results;
import org.crosswalk.host.sql.SqlTables;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Compares an earlier release's copy for SQL with the rows that an engine makes of the same store, before its first turn. */
record OldCopy(SqlTables tables, Engine engine, UpgradeList list) {
    private static final int ROWS_OF_A_PAGE = 1_000;

    /** Beyond these, a changed row is listed as one added and one removed. */
    private static final int MOST_PAIRED = 10_000;

    /** Gives the copy the steps that it had yet to take. No other thread uses the engine meanwhile. */
    record Steps(Engine engine) implements Feed {
        @Override
        public long lastStep() {
            return engine.lastStep();
        }

        @Override
        public Optional<List<Step>> steps(long after, int limit) {
            return engine.steps(after, limit);
        }

        @Override
        public Optional<Step.Part> part(long step, byte @Nullable [] place) {
            return engine.part(step, place);
        }

        @Override
        public List<Step.Change> rows(Table table, @Nullable List<Value> afterKey, int limit) {
            throw new IllegalStateException("the rows of the earlier release cannot be read again");
        }
    }

    void compare(Table table) throws IOException {
        LongStream.Builder hashes = LongStream.builder();
        forEachOld(table, row -> hashes.add(hash(row)));
        long[] old = hashes.build().sorted().toArray();
        BitSet stays = new BitSet(old.length);
        Map<List<Value>, List<Value>> others = new LinkedHashMap<>();
        for (List<Step.Change> page = engine.rows(table, null, ROWS_OF_A_PAGE);
                !page.isEmpty();
                page = engine.rows(table, page.getLast().key(), ROWS_OF_A_PAGE)) {
            for (Step.Change now : page) {
                List<Value> row = Objects.requireNonNull(now.row());
                int place = Arrays.binarySearch(old, hash(row));
                if (place >= 0) {
                    stays.set(place);
                } else if (others.size() < MOST_PAIRED) {
                    others.put(now.key(), row);
                } else {
                    list.add(table, null, row);
                }
            }
        }
        if (stays.cardinality() < old.length) {
            forEachOld(table, row -> {
                if (!stays.get(Arrays.binarySearch(old, hash(row)))) {
                    list.add(
                            table,
                            row,
                            others.remove(table.key().stream().map(row::get).toList()));
                }
            });
        }
        others.values().forEach(row -> list.add(table, null, row));
    }

    private static long hash(List<Value> row) {
        return Rel.hash(new Encoder().values(row).toBytes());
    }

    private void forEachOld(Table table, Consumer<List<Value>> visitor) throws IOException {
        tables.scan(table, null, new Results() {
            @Override
            public void begin(List<String> columns) {}

            @Override
            public void row(List<Value> row) {
                visitor.accept(row);
            }

            @Override
            public void end() {}
        });
    }
}
