package org.crosswalk.engine;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Rows;
import org.crosswalk.log.RefusedException;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.value.Value;
import org.crosswalk.value.Weights;

/**
 * Refuses an own transaction that does not fit in the heap. It may yet be taken back, so unlike a neighbour's it cannot go in pieces. A
 * request is smaller than this, but not always its cascades, or what the peer's own mappings make of it.
 */
final class OwnLimits {
    private static final int MOST_ROWS = 300_000;

    /** With about 200 MB of text. */
    private static final int MOST_TEXT_WEIGHT = 400_000;

    /** What it may read before it is known what it changes. A record has each text twice. */
    private static final int MOST_ROWS_READ = 400_000;

    private static final long MOST_BYTES_READ = 400L << 20;

    private final Rows rows;
    private int rowsRead;
    private long bytesRead;

    OwnLimits(Rows rows) {
        this.rows = rows;
    }

    void beginDrafting() {
        rows.watchReads(bytes -> {
            bytesRead += bytes;
            if (++rowsRead > MOST_ROWS_READ || bytesRead > MOST_BYTES_READ) {
                throw refusal();
            }
        });
    }

    /** Exchange cannot be left halfway. */
    void endDrafting() {
        rows.watchReads(_ -> {});
    }

    void require(List<RowId> changed) {
        long weight = changed.stream().mapToLong(row -> rows.weightOf(row) - 1).sum();
        if (changed.size() > MOST_ROWS
                || (weight > MOST_TEXT_WEIGHT
                        && weight - Weights.ofRow(replacedRepeats(changed) / 2) > MOST_TEXT_WEIGHT)) {
            throw refusal();
        }
    }

    /** The characters of the texts that have ended, and that the heap has anyway. Those are only written once more, and so count half. */
    private long replacedRepeats(List<RowId> changed) {
        Set<String> seen = Sets.newIdentityHashSet();
        long chars = 0;
        for (RowId id : changed) {
            Row row = rows.get(id);
            for (Derivation next : row.derivations()) {
                if (next.fact().value() instanceof Value.Text(String text) && !seen.add(text) && !row.isLiving(next)) {
                    chars += text.length();
                }
            }
        }
        return chars;
    }

    private static RefusedException refusal() {
        return new RefusedException(
                Outcome.Refused.TOO_LARGE,
                "with its cascades and this peer's own mappings, a transaction may change up to 300,000 rows with 200 MB of"
                        + " text, and read 400,000; nothing changed, so change them in several, or first delete some of the rows that repeat a text");
    }
}
