package org.crosswalk.core.admission.waiting;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.core.admission.reach.Place;
import org.crosswalk.core.admission.reach.Reach;
import org.crosswalk.core.delivery.Words;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.storage.Space;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/**
 * Keeps {@link Reach} true to the rows. A constant outside a key counts only while no row of its table has had another value too. A stuck
 * row may be the first to bring one, so this also keeps the keys of the rows that could then be its {@linkplain Place#rivalHead rivals}.
 */
final class Constants {
    /** In the place of a tag: the head may have brought rows whose keys were not kept, under an earlier edition. */
    private static final int UNKEPT = 0;

    private final Plan plan;
    private final Batch batch;
    private final Rows rows;
    private final Words words;
    /** For each of this peer's tables, the columns outside the key to which a mapping gives a constant. */
    private final List<Set<Integer>> columns;

    private final BitSet rivalHeads;
    private Reach reach;
    private int overruled;

    Constants(Plan plan, Batch batch, Rows rows, Words words) {
        this.batch = batch;
        this.plan = plan;
        this.rows = rows;
        this.words = words;
        columns = Reach.constantColumns(plan);
        reach = new Reach(plan, words::isOverruled);
        overruled = words.count();
        rivalHeads = reach.rivalHeads();
        for (Head head : Reach.headsToHere(plan)) {
            if (!rivalHeads.get(head.id) && batch.get(key(head.id, UNKEPT)) == null) {
                batch.put(key(head.id, UNKEPT), Batch.NOTHING);
            }
        }
    }

    private static Encoder key(int head, int tag) {
        return Space.RIVAL.key().number(head).fixed32(tag);
    }

    void noteKey(Change change) {
        if (change.feed != 0
                && rivalHeads.get(change.head)
                && change.count > 0
                && (change.kind == State.START || change.kind == Change.COUNT)) {
            batch.put(key(change.head, NoticeWriter.tagOfKey(plan, change)), Batch.NOTHING);
        }
    }

    /** Whether this head may have brought a row whose key has this tag. */
    boolean mayHaveRival(int head, int tag) {
        return !rivalHeads.get(head) || batch.get(key(head, tag)) != null || batch.get(key(head, UNKEPT)) != null;
    }

    Reach reach() {
        if (overruled != words.count()) {
            overruled = words.count();
            reach = new Reach(plan, words::isOverruled);
        }
        return reach;
    }

    boolean mayOverrule(Change change) {
        return change.count > 0 && !columns.get(change.rel.index).isEmpty() && !words.isOverruled(change.rel.id);
    }

    /** Once the change is stored. */
    void check(Change change) {
        State state = rows.get(change.rel, plan.open(change.row)).state();
        List<Claim> claims = new ArrayList<>(List.of(change.body));
        state.inputs.forEach(input -> claims.add(input.claim()));
        for (int column : columns.get(change.rel.index)) {
            Set<Value> values = new HashSet<>();
            state.marks.stream()
                    .filter(mark -> mark.column() == column)
                    .forEach(mark -> values.add(mark.cell().value()));
            for (Claim claim : claims) {
                for (Cell cell = column < claim.cells().length ? claim.cells()[column] : null;
                        cell != null;
                        cell = cell.next()) {
                    values.add(cell.value());
                }
            }
            if (values.stream().filter(Value::isReal).count() > 1) {
                words.overrule(change.rel.id);
            }
        }
    }
}
