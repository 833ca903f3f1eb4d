package org.crosswalk.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.protocol.Step;
import org.crosswalk.recovery.Reset;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Chunks;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/** The latest steps of the visible tables, kept for readers that have fallen behind. */
final class Steps {
    /** A step that weighs this much is stored in parts. */
    private static final int MOST_WEIGHT = 20_000;

    private static final String SERIES = Reset.STEP_SERIES;
    private static final String LAST = "last step";
    private static final String FORGOTTEN = "forgotten steps";
    private static final String RUN = "run of steps";

    final StepParts parts;
    private final Batch batch;
    private final StepCodec codec;

    Steps(Batch batch, Catalogue catalogue, String self, long nonce) {
        this.batch = batch;
        codec = new StepCodec(catalogue, self);
        parts = new StepParts(batch, codec);
        if (series() == 0) {
            begin(nonce);
        }
        long before = batch.counter(RUN);
        boolean madeNone = before != 0 && batch.counter(beganAfter(before)) == last();
        batch.setCounter(runBefore(nonce), madeNone ? batch.counter(runBefore(before)) : before);
        batch.setCounter(beganAfter(nonce), last());
        batch.setCounter(RUN, nonce);
    }

    /**
     * Names the start that has made each kept step, or will make it. A snapshot that is put back gives the numbers of the lost steps to
     * others, but in another start.
     */
    LongUnaryOperator makers() {
        NavigableMap<Long, Long> runs = new TreeMap<>(Map.of(-1L, 0L));
        long after = Long.MAX_VALUE;
        for (long run = batch.counter(RUN);
                run != 0 && after >= batch.counter(FORGOTTEN) && batch.counter(beganAfter(run)) < after;
                run = batch.counter(runBefore(run))) {
            after = batch.counter(beganAfter(run));
            runs.put(after, run);
        }
        return step -> Objects.requireNonNull(runs.lowerEntry(step)).getValue();
    }

    private static String beganAfter(long run) {
        return "last step before " + run;
    }

    private static String runBefore(long run) {
        return "run before " + run;
    }

    /** Begins a new series for tables that have changed by no step. Step 0 would say that they are empty. */
    void startOver(long nonce) {
        batch.count(LAST, 1);
        begin(nonce);
    }

    private void begin(long nonce) {
        batch.setCounter(SERIES, nonce >>> 1 | 1);
        batch.setCounter(FORGOTTEN, last());
        Chunks.clear(batch, Space.STEP.key());
    }

    long series() {
        return batch.counter(SERIES);
    }

    long last() {
        return batch.counter(LAST);
    }

    Step add(SortedSet<Stamp> shown, List<Step.Change> changes) {
        long number = last() + 1;
        if (changes.stream().mapToLong(Step.Change::weight).sum() >= MOST_WEIGHT) {
            shown.forEach(transaction -> parts.name(number, transaction));
            parts.addAll(number, changes);
            return addParts(changes.size());
        }
        List<String> transactions =
                shown.stream().map(stamp -> stamp.name(codec.catalogue())).toList();
        batch.put(key(batch.count(LAST, 1)), codec.write(transactions, changes));
        return new Step(number, transactions, changes);
    }

    /** Makes a step of the parts that are stored under the next number, which have so many changes. */
    Step addParts(long changes) {
        batch.put(key(batch.count(LAST, 1)), codec.write(List.of(), List.of()).number(changes));
        return new Step(last(), List.of(), List.of(), changes);
    }

    Optional<List<Step>> after(long number, int limit) {
        if (number < batch.counter(FORGOTTEN) || number > last()) {
            return Optional.empty();
        }
        List<Step> steps = new ArrayList<>();
        long[] bytes = {0};
        batch.scan(Space.STEP.key(), key(number + 1), (key, value) -> {
            bytes[0] += value.length;
            Decoder in = new Decoder(value);
            steps.add(new Step(
                    Decoder.ofKey(key).fixed64(),
                    codec.transactions(in),
                    codec.changes(in),
                    in.hasMore() ? in.number() : 0));
            return steps.size() < limit && bytes[0] < StepParts.BYTES_AT_A_TIME;
        });
        return Optional.of(steps);
    }

    Optional<Step.Part> part(long number, byte @Nullable [] place) {
        return number <= batch.counter(FORGOTTEN) ? Optional.empty() : Optional.of(parts.read(number, place));
    }

    void forget(long upTo) {
        while (batch.counter(FORGOTTEN) < Math.min(upTo, last())) {
            batch.delete(key(batch.count(FORGOTTEN, 1)));
        }
    }

    /** The parts of forgotten steps go a few in each turn. */
    void tidy() {
        parts.dropSome(batch.counter(FORGOTTEN));
    }

    private static Encoder key(long number) {
        return Space.STEP.key().fixed64(number);
    }
}
