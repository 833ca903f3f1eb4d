package org.crosswalk.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Relation;
import org.crosswalk.protocol.Step;
import org.crosswalk.recovery.Reset;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Chunks;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;

/** The latest steps of the visible tables, kept for readers that have fallen behind. */
final class Steps {
    /** A page of steps ends with the one that passes this, since every reader that is behind has a page in the heap. */
    private static final int BYTES_AT_A_TIME = 1 << 20;

    private static final String SERIES = Reset.STEP_SERIES;
    private static final String LAST = "last step";
    private static final String FORGOTTEN = "forgotten steps";

    private final Batch batch;
    private final Catalogue catalogue;
    private final String self;

    Steps(Batch batch, Catalogue catalogue, String self, long nonce) {
        this.batch = batch;
        this.catalogue = catalogue;
        this.self = self;
        if (series() == 0) {
            begin(nonce);
        }
    }

    /** Begins a new series for tables that have changed by no step. Step 0 would say that they are empty. */
    void startOver(long nonce) {
        batch.count(LAST, 1);
        begin(nonce);
    }

    private void begin(long nonce) {
        Chunks.clear(batch, Space.STEP.key());
        batch.setCounter(SERIES, nonce >>> 1 | 1);
        batch.setCounter(FORGOTTEN, last());
    }

    long series() {
        return batch.counter(SERIES);
    }

    long last() {
        return batch.counter(LAST);
    }

    Step add(SortedSet<Stamp> shown, List<Step.Change> changes) {
        List<String> transactions =
                shown.stream().map(stamp -> stamp.name(catalogue)).toList();
        Step step = new Step(batch.count(LAST, 1), transactions, changes);
        Encoder out = new Encoder();
        out.list(transactions, out::text).list(step.changes(), change -> {
            List<Value> row = change.row();
            out.fixed32(catalogue.relation(self, change.table().name()).id())
                    .flag(row != null)
                    .values(row != null ? row : change.key());
        });
        batch.put(key(step.number()), out);
        return step;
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
            steps.add(new Step(Decoder.ofKey(key).fixed64(), in.list(in::text), in.list(() -> change(in))));
            return steps.size() < limit && bytes[0] < BYTES_AT_A_TIME;
        });
        return Optional.of(steps);
    }

    void forget(long upTo) {
        while (batch.counter(FORGOTTEN) < Math.min(upTo, last())) {
            batch.delete(key(batch.count(FORGOTTEN, 1)));
        }
    }

    private Step.Change change(Decoder in) {
        Relation relation = catalogue.relation(in.fixed32());
        boolean exists = in.flag();
        List<Value> values = in.values();
        return new Step.Change(relation.table(), exists ? relation.keyOf(values) : values, exists ? values : null);
    }

    private static Encoder key(long number) {
        return Space.STEP.key().fixed64(number);
    }
}
