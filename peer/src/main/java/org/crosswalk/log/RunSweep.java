package org.crosswalk.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.RowId;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Makes the {@link Runs} of a table anew from its rows, where they were not kept for the ways in which it is gathered now: after a
 * recovery, an upgrade or a change of mappings. Until that is done, an edit would begin a new run for a group that has one.
 */
public final class RunSweep {
    private static final int SLICE = 2_000;

    /** No digest is even. */
    private static final long UNDER_WAY = 2;

    /** {@code digest} is of the ways in which the table is gathered, and 0 if it is not. */
    private record Owed(Relation table, long digest) {
        String counter() {
            return "runs of " + table.id();
        }
    }

    private final Runs runs;
    private final Exchange.Parts parts;
    private final Batch batch;
    private final List<Relation> tables;
    private @Nullable Queue<Owed> owed;
    private byte @Nullable [] lastDropped;
    private boolean hasDropped;
    private List<Value> lastKey = List.of();

    public RunSweep(Runs runs, Exchange.Parts parts, String self) {
        tables = List.copyOf(parts.catalogue().relationsOf(self));
        this.runs = runs;
        this.parts = parts;
        batch = parts.batch();
    }

    public boolean isOwed() {
        return !owed().isEmpty();
    }

    /** Does one slice, or as many tables as fit in one. A restart begins the present table again. */
    public void work() {
        for (int left = SLICE; left > 0 && isOwed(); ) {
            Owed next = owed().element();
            if (!hasDropped) {
                batch.setCounter(next.counter(), UNDER_WAY);
                left -= drop(next.table(), left);
                hasDropped = left > 0;
            } else {
                left -= next.digest() == 0 ? 0 : recall(next.table(), left);
                if (left > 0) {
                    batch.setCounter(owed().remove().counter(), next.digest());
                    lastDropped = null;
                    hasDropped = false;
                    lastKey = List.of();
                }
            }
        }
    }

    private int drop(Relation table, int most) {
        Encoder prefix = Runs.prefix(table.id());
        List<byte[]> keys = new ArrayList<>();
        batch.scan(
                prefix,
                lastDropped == null ? prefix : new Encoder().raw(lastDropped),
                (key, _) -> keys.add(key) && keys.size() < most);
        keys.forEach(batch::delete);
        lastDropped = keys.isEmpty() ? lastDropped : keys.getLast();
        return keys.size();
    }

    private int recall(Relation table, int most) {
        List<RowId> rows = new ArrayList<>();
        parts.rows()
                .scan(
                        table,
                        List.of(),
                        lastKey,
                        row -> row.id().key().equals(lastKey) || (rows.add(row.id()) && rows.size() < most));
        runs.begin();
        rows.forEach(row -> runs.recall(table, row));
        runs.keep();
        lastKey = rows.isEmpty() ? lastKey : rows.getLast().key();
        return rows.size();
    }

    private Queue<Owed> owed() {
        if (owed == null) {
            owed = new ArrayDeque<>(tables.stream()
                    .map(table -> new Owed(table, digest(table)))
                    .filter(table -> batch.counter(table.counter()) != table.digest())
                    .toList());
        }
        return owed;
    }

    private long digest(Relation table) {
        List<String> ways = runs.gatherings().entrySet().stream()
                .filter(cell -> cell.getKey().table().equals(table))
                .flatMap(cell -> cell.getValue().each().stream()
                        .map(columns -> cell.getKey().column() + " " + columns))
                .sorted()
                .toList();
        return ways.isEmpty()
                ? 0
                : Hashing.sha256().hashString(ways.toString(), UTF_8).asLong() >>> 1 | 1;
    }
}
