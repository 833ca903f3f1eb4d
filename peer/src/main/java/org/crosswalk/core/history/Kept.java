package org.crosswalk.core.history;

import java.util.List;
import java.util.Objects;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** What a row's history has at some place, instead of what its events say. */
sealed interface Kept {
    Tau at();

    Encoder write(Encoder out);

    /** As it was listed once. That can be no change at all. */
    record Shown(ListedChange change) implements Kept {
        @Override
        public Tau at() {
            return change.at();
        }

        @Override
        public Encoder write(Encoder out) {
            return out.flag(true)
                    .tau(change.at())
                    .tau(change.transaction(), change.at())
                    .values(Objects.requireNonNullElse(change.before(), List.of()))
                    .values(Objects.requireNonNullElse(change.after(), List.of()));
        }
    }

    /** Here the row becomes what its events say. It has differed from that {@code since} then at the earliest. */
    record CatchUp(Tau at, Tau cause, Tau since) implements Kept {
        @Override
        public Encoder write(Encoder out) {
            return out.flag(false).tau(at).tau(cause, at).tau(since, at);
        }
    }

    static Kept read(Decoder in) {
        boolean isShown = in.flag();
        Tau at = in.tau();
        return isShown
                ? new Shown(new ListedChange(at, in.tau(at), readRow(in), readRow(in)))
                : new CatchUp(at, in.tau(at), in.tau(at));
    }

    private static @Nullable List<Value> readRow(Decoder in) {
        List<Value> values = in.values();
        return values.isEmpty() ? null : values;
    }
}
