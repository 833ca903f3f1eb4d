package org.crosswalk.lab.costs;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.lab.costs.Costs.Count;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** One {@link FlatCase} at one size: makes its edits on a {@link Bench}, and keeps what they cost. */
final class FlatRun {
    /** What one of something costs. Operations are the store's; bytes are those read, written and sent. */
    record Measure(String what, double operations, double bytes, String report) {
        /** How many times as much this costs, by the worse of the two counts. */
        double against(Measure smaller) {
            return Math.max(operations / smaller.operations, bytes / smaller.bytes);
        }
    }

    private static final int MOST_MEASURED = 1_000;
    private static final int BATCH = 100;

    final int size;
    private final Network network;
    private final Bench bench;
    private final List<Measure> measures = new ArrayList<>();

    FlatRun(Network network, int size) {
        this.network = network;
        this.size = size;
        bench = new Bench(network, new byte[32]);
    }

    List<Measure> measures() {
        return measures;
    }

    /** Does something {@link #size} times, and measures the last few. */
    void series(String what, IntConsumer each) {
        int measured = Math.min(MOST_MEASURED, size / 2);
        IntStream.range(0, size - measured).forEach(each);
        measure(what, measured, () -> IntStream.range(size - measured, size).forEach(each));
    }

    /** Measures work that is done for so many things. */
    void measure(String what, int things, Runnable work) {
        bench.report(1);
        work.run();
        Costs costs = bench.costs();
        long operations = Stream.of(Count.GETS, Count.SCANS, Count.SCANNED_KEYS, Count.PUTS, Count.DELETES)
                .mapToLong(costs::of)
                .sum();
        long bytes = costs.of(Count.READ_BYTES) + costs.of(Count.WRITTEN_BYTES) + costs.of(Count.SENT_BYTES);
        measures.add(new Measure(what, (double) operations / things, (double) bytes / things, costs.per(things)));
    }

    /** The numbers below {@link #size}, in the same random order each time. */
    List<Integer> shuffled() {
        List<Integer> numbers = new ArrayList<>(IntStream.range(0, size).boxed().toList());
        Collections.shuffle(numbers, new Random(1));
        return numbers;
    }

    /** With the values of the table's first columns. */
    Edit put(String peer, String table, int... values) {
        Map<Integer, Value> cells = new HashMap<>();
        Arrays.stream(values).forEach(value -> cells.put(cells.size(), new Value.Int(value)));
        return new Edit.Upsert(table(peer, table), cells);
    }

    Edit set(String peer, String table, String column, int value, int... key) {
        Table edited = table(peer, table);
        return new Edit.Update(edited, key(key), Map.of(edited.position(column), new Value.Int(value)));
    }

    Edit delete(String peer, String table, int... key) {
        return new Edit.Delete(table(peer, table), key(key));
    }

    /** Commits, and waits until the network is at rest. */
    void commit(String peer, Edit... edits) {
        bench.submit(peer, null, List.of(edits), outcome -> {
            if (!(outcome instanceof Outcome.Committed)) {
                throw new AssertionError(outcome);
            }
        });
        bench.settle();
    }

    /** Makes {@link #size} edits in a few transactions. */
    void load(String peer, IntFunction<Edit> edit) {
        for (int first = 0; first < size; first += BATCH) {
            commit(
                    peer,
                    IntStream.range(first, Math.min(size, first + BATCH))
                            .mapToObj(edit)
                            .toArray(Edit[]::new));
        }
    }

    void takeAway(String peer) {
        bench.setOnline(peer, false);
    }

    void bringBack(String peer) {
        bench.setOnline(peer, true);
        bench.settle();
    }

    /** Cheap work that gives the wrong rows would prove nothing. */
    void expect(String peer, String table, int rows, long held) {
        int found = bench.engine(peer)
                .rows(table(peer, table), null, Integer.MAX_VALUE)
                .size();
        long holds = bench.engine(peer).status().held();
        if (found != rows || holds != held) {
            throw new AssertionError("%s has %d rows of %s and %d holds, not %d and %d"
                    .formatted(peer, found, table, holds, rows, held));
        }
    }

    private Table table(String peer, String name) {
        return Objects.requireNonNull(network.peer(peer).tables().get(name), name);
    }

    private static List<Value> key(int... values) {
        return Arrays.stream(values).<Value>mapToObj(Value.Int::new).toList();
    }
}
