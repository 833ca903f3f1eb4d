package org.crosswalk.core.replay;

import java.util.List;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * All that one speaker had sent by a mapping whose rows are kept. It takes the place of what the speaker's timeline says of that.
 *
 * @param until the edition that has kept them
 * @param isOfBindings whether these are not the rows, but what their placeholders stand for
 */
public record Frozen(int peer, int mapping, Tau until, boolean isOfBindings, List<Change> events) {
    /** Whether it stands in for a claim. */
    public boolean covers(int target, int head, List<?> row) {
        if (isOfBindings) {
            return target == peer && head == Plan.SCOUT && events.stream().anyMatch(event -> event.row.equals(row));
        }
        return mappingOf(head) == mapping;
    }

    static int mappingOf(int head) {
        return head / Plan.HEADS - 1;
    }

    void write(Encoder out) {
        out.number(peer).number(mapping).tau(until).flag(isOfBindings);
        out.list(events, event -> event.write(out, Tau.NONE));
    }

    static Frozen read(Decoder in) {
        return new Frozen(in.integer(), in.integer(), in.tau(), in.flag(), in.list(() -> Change.read(in, Tau.NONE)));
    }
}
