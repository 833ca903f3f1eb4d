package org.crosswalk.core.admission.holds;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the rows that one trial has in the heap. Those that it lets go are read again when they are needed, and the trial keeps only an
 * <i>outline</i> of their values. So a trial decides the same, whatever its room.
 */
final class TrialRoom {
    private static final long BYTES_BESIDE_A_RECORD = 1_024;

    private final Plan plan;
    private final Rows rows;
    private final Constraints constraints;
    private final long mostBytes;
    private final List<TrialRow> inHand = new ArrayList<>();

    // Of the rows that must stay: those that others may have in hand, and those that are still to be written.
    private int keptRows;
    private long keptBytes;

    TrialRoom(Plan plan, Rows rows, Constraints constraints, long mostBytes) {
        this.plan = plan;
        this.rows = rows;
        this.constraints = constraints;
        this.mostBytes = mostBytes;
        keepWhatIsInHand();
    }

    private void keepWhatIsInHand() {
        keptRows = rows.inHand();
        keptBytes = bytesInHand();
    }

    private long bytesInHand() {
        return rows.bytesInHand() + BYTES_BESIDE_A_RECORD * rows.inHand();
    }

    void add(TrialRow item) {
        inHand.add(item);
    }

    void emptyIfFull() {
        if (bytesInHand() - keptBytes > mostBytes) {
            inHand.forEach(item -> item.letGo(this));
            inHand.clear();
            rows.dropAllBut(keptRows);
            keepWhatIsInHand();
        }
    }

    Row read(Key id) {
        return rows.get(id);
    }

    /** The columns of keys, references and UNIQUE rules in their places, and then a digest of all. Two are equal if their rows are. */
    Value @Nullable [] outline(Rel rel, Value @Nullable [] values) {
        // Which of those columns a limited laptop is sent may depend on any other.
        if (values == null
                || plan.network.peer(plan.peerName(plan.self)).trust().may() != null) {
            return values;
        }
        BitSet ruled = new BitSet();
        constraints.of(rel).all().forEach(rule -> Arrays.stream(rule.columns()).forEach(ruled::set));
        Value[] outline = new Value[ruled.length() + 1];
        Arrays.setAll(outline, column -> ruled.get(column) ? values[column] : Value.NULL);
        ByteBuffer digest = ByteBuffer.wrap(Hashing.sha256()
                .hashBytes(new Encoder().values(Arrays.asList(values)).toBytes())
                .asBytes());
        outline[ruled.length()] = new Value.Placeholder(digest.getLong(), digest.getLong());
        return outline;
    }
}
