package org.crosswalk.core.admission.waiting;

import java.util.BitSet;
import org.crosswalk.core.admission.reach.Place;
import org.crosswalk.core.admission.reach.Reach;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Finds this peer's rows by the tags that notices have in place of keys. It keeps only two kinds, which a stuck change can affect although its
 * own row never comes here: {@linkplain Place#rivalHead rivals}, and parents that mappings repeat beside their children.
 */
final class KnownKeys {
    /** In the place of a tag: the head may have brought rows whose keys were not kept, under an earlier edition. */
    private static final int UNKEPT = 0;

    private final Plan plan;
    private final Batch batch;
    private final BitSet rivalHeads;
    private final BitSet parentTables = new BitSet();

    KnownKeys(Plan plan, Batch batch, Reach reach) {
        this.plan = plan;
        this.batch = batch;
        rivalHeads = reach.rivalHeads();
        for (Head head : Reach.headsToHere(plan)) {
            if (!rivalHeads.get(head.id) && batch.get(rivalKey(head.id, UNKEPT)) == null) {
                batch.put(rivalKey(head.id, UNKEPT), Batch.NOTHING);
            }
            if (head.repeatsParent() && head.cells().findAny().isPresent()) {
                parentTables.set(plan.rel(head.atom.table().name()).index);
            }
        }
    }

    private static Encoder rivalKey(int head, int tag) {
        return Space.KEY_TAG.key().number(head).fixed32(tag);
    }

    private static Encoder parentKey(int table, int tag) {
        return Space.KEY_TAG.key().number(0).number(table).fixed32(tag);
    }

    /** Before the change is stored. */
    void note(Row row, Change change) {
        if (!change.isOwnEdit()
                && rivalHeads.get(change.head)
                && change.count > 0
                && (change.kind == State.START || change.kind == Change.COUNT)) {
            batch.put(rivalKey(change.head, NoticeWriter.tagOfKey(plan, change)), Batch.NOTHING);
        }
        if (parentTables.get(row.rel.index) && row.events.isEmpty()) {
            batch.put(parentKey(row.rel.index, NoticeWriter.tagOfKey(plan, change)), row.id.bytes());
        }
    }

    /** Whether this head may have brought a row whose key has this tag. */
    boolean mayHaveRival(int head, int tag) {
        return !rivalHeads.get(head)
                || batch.get(rivalKey(head, tag)) != null
                || batch.get(rivalKey(head, UNKEPT)) != null;
    }

    @Nullable
    Key parent(int table, int tag) {
        return parentTables.get(table) && batch.get(parentKey(table, tag)) instanceof byte[] id ? new Key(id) : null;
    }
}
