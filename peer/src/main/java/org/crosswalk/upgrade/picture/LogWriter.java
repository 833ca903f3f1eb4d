package org.crosswalk.upgrade.picture;

import java.util.List;
import java.util.Map;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.request.Memo;
import org.crosswalk.core.request.Signatures;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Writes entries of the core's log, and the first answers of their requests, without the core. */
public final class LogWriter {
    private LogWriter() {}

    public static boolean has(Batch batch, Tau stamp) {
        return batch.get(Space.LOG.key().tau(stamp)) != null;
    }

    /** For a log that a repair has yet to read. */
    public static void putIfAbsent(Batch batch, Tau stamp, List<Change> changes, @Nullable Memo memo) {
        if (!has(batch, stamp)) {
            batch.put(Space.LOG.key().tau(stamp), entry(batch, stamp, changes, memo));
        }
    }

    static Map.Entry<Tau, byte[]> entryOf(TypedTransaction typed, Plan plan, Batch batch) {
        Tau stamp = typed.stamp(plan);
        return Map.entry(
                stamp, entry(batch, stamp, typed.changes(plan), typed.memo()).toBytes());
    }

    private static Encoder entry(Batch batch, Tau stamp, List<Change> changes, @Nullable Memo memo) {
        Encoder entry = new Encoder().tau(Tau.NONE);
        entry.list(changes, change -> change.write(entry, stamp));
        if (memo != null) {
            entry.text(memo.id()).bytes(putAnswer(batch, stamp, memo));
        }
        Signatures.appendTo(entry, memo != null, Signatures.at(stamp.clock(), batch));
        return entry;
    }

    /** Returns the record. An earlier answer to the same id stays. */
    static byte[] putAnswer(Batch batch, Tau stamp, Memo memo) {
        byte[] answer = memo.write(new Encoder().tau(stamp)).toBytes();
        if (batch.get(Space.REQUEST.key().text(memo.id())) == null) {
            batch.put(Space.REQUEST.key().text(memo.id()), answer);
        }
        return answer;
    }
}
