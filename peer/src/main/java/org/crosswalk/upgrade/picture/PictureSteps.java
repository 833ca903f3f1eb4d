package org.crosswalk.upgrade.picture;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** The latest steps of the picture, for readers that have fallen behind. Each is one own transaction. */
record PictureSteps(Peer peer, Batch batch, PictureState state) {
    private static final int MOST_ROWS = 20_000;

    Step add(String transaction, List<Step.Change> changes) {
        Encoder out = new Encoder().text(transaction);
        out.list(
                changes,
                change -> out.text(change.table().name())
                        .values(change.key())
                        .values(requireNonNullElse(change.row(), List.of())));
        batch.put(key(++state.lastStep), out);
        return new Step(state.lastStep, List.of(transaction), changes);
    }

    Optional<List<Step>> after(long number, int limit) {
        if (number < state.forgottenSteps || number > state.lastStep) {
            return Optional.empty();
        }
        List<Step> steps = new ArrayList<>();
        for (long at = number + 1, rows = 0; at <= state.lastStep && steps.size() < limit && rows < MOST_ROWS; at++) {
            Decoder in = new Decoder(requireNonNull(batch.get(key(at))));
            steps.add(new Step(at, List.of(in.text()), in.list(() -> readChange(in))));
            rows += steps.getLast().weight();
        }
        return Optional.of(steps);
    }

    private Step.Change readChange(Decoder in) {
        Table table = requireNonNull(peer.tables().get(in.text()));
        List<Value> key = in.values();
        List<Value> row = in.values();
        return new Step.Change(table, key, row.isEmpty() ? null : row);
    }

    void forget(long upTo) {
        while (state.forgottenSteps < Math.min(upTo, state.lastStep)) {
            batch.delete(key(++state.forgottenSteps));
        }
        state.save(batch);
    }

    private static Encoder key(long number) {
        return PictureSpace.STEP.key().fixed64(number);
    }
}
