package org.crosswalk.upgrade.picture;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.request.Memo;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** An own transaction that was typed on the picture. */
record TypedTransaction(
        long clock, List<RowEdit> edits, @Nullable Memo memo) {
    /** The first after this clock, or null. */
    static @Nullable TypedTransaction after(long clock, Batch batch) {
        List<TypedTransaction> found = new ArrayList<>(1);
        batch.scan(PictureSpace.TYPED.key(), key(clock + 1), (_, record) -> {
            Decoder in = new Decoder(record);
            found.add(new TypedTransaction(
                    in.number(), in.list(() -> RowEdit.read(in)), in.hasMore() ? Memo.read(in.text(), in) : null));
            return false;
        });
        return found.isEmpty() ? null : found.getFirst();
    }

    static boolean exists(long clock, Batch batch) {
        return batch.get(key(clock)) != null;
    }

    private static Encoder key(long clock) {
        return PictureSpace.TYPED.key().fixed64(clock);
    }

    void save(Batch batch) {
        Encoder out = new Encoder().number(clock);
        out.list(edits, edit -> edit.write(out));
        batch.put(key(clock), memo == null ? out : memo.write(out.text(memo.id())));
    }

    Tau stamp(Plan plan) {
        return Tau.stamp(clock, plan.self);
    }

    List<Change> changes(Plan plan) {
        return IntStream.range(0, edits.size())
                .mapToObj(place -> edits.get(place).asChange(plan, stamp(plan), place))
                .toList();
    }
}
