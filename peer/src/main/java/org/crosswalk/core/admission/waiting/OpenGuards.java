package org.crosswalk.core.admission.waiting;

import java.util.List;
import org.crosswalk.core.admission.KeyFilter;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** The subjects for which a guard towards this peer has been opened. Nearly all notices are of others, and those cost no read of the store. */
final class OpenGuards {
    private static final int FILTER_BITS = 19;

    private final Rel scouted;
    private final Batch batch;
    private final Rows rows;
    private final KeyFilter subjects = new KeyFilter(FILTER_BITS);

    OpenGuards(Plan plan, Batch batch, Rows rows) {
        scouted = plan.openGuards;
        this.batch = batch;
        this.rows = rows;

        Encoder prefix = Space.ROW.key().number(scouted.index);
        batch.forEach(prefix, (key, _) -> add(new Decoder(key, prefix.size()).value()));
        batch.forEach(
                Space.HERALD.key(), (key, _) -> subjects.add(Decoder.ofKey(key).fixed32()));
    }

    /** Before a change of any row is stored. */
    void note(Row row) {
        if (row.rel.index == scouted.index) {
            add(row.key.getFirst());
        }
    }

    private void add(Value subject) {
        if (subject instanceof Value.Int tag) {
            subjects.add(tag.value());
        }
    }

    /** Whether one had been opened for the subject by then. With 0, the subject is not known. */
    boolean has(int subject, Tau upTo) {
        if (subject == 0) {
            return true;
        } else if (!subjects.mayHave(subject)) {
            return false;
        }

        Row scouts = rows.get(scouted, List.of(new Value.Int(subject)));
        rows.reach(scouts, Tau.NONE);
        return scouts.events.stream().anyMatch(event -> event.tau.txn().isAtMost(upTo))
                || (batch.get(expectedKey(subject)) instanceof byte[] opener
                        && new Decoder(opener).tau().isAtMost(upTo));
    }

    /** A guard row that is on its way counts as open, for later waves too. */
    void expect(int subject, Tau wave) {
        subjects.add(subject);
        batch.put(expectedKey(subject), new Encoder().tau(wave));
    }

    private static Encoder expectedKey(int subject) {
        return Space.HERALD.key().fixed32(subject);
    }
}
