package org.crosswalk.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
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
        batch.setCounter(firstAfter(run()), last() + 1);
        batch.setCounter(RUN, nonce);
    }

    /** Names this start. A snapshot that is put back gives the numbers of later steps to other steps, but in another run. */
    long run() {
        return batch.counter(RUN);
    }

    /** Whether this history has had a step by the end of a run. */
    boolean hadIn(long run, long step) {
        return run == run() ? step <= last() : step < batch.counter(firstAfter(run));
    }

    private static String firstAfter(long run) {
        return "first step after " + run;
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
