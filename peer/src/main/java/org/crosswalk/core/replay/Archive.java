package org.crosswalk.core.replay;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.core.store.LongTexts;
import org.crosswalk.model.value.Tau;

/**
 * Keeps a row's record short, however long its history is. Its older events go into numbered segments, each of which begins with the
 * state before it. They are read again only for input that is older than they are.
 */
public final class Archive {
    /** A row archives events that readers do not see yet only once it has so many segments' worth in hand. */
    private static final int SEGMENTS_IN_HAND = 4;

    private final Batch batch;
    private final LongTexts texts;
    private final int segment;

    Archive(Batch batch, int eventsPerSegment) {
        texts = textsIn(batch);
        this.batch = batch;
        segment = eventsPerSegment;
    }

    static LongTexts textsIn(Batch batch) {
        return new LongTexts(batch, Space.LONG_TEXT::key);
    }

    /** Migrates a segment of format 11, which has its long texts in it. */
    public static void setTextsApart(Batch batch, byte[] key, byte[] segment) {
        if (segment.length > LongTexts.SHORTEST
                && Row.rewrite(segment, textsIn(batch)) instanceof byte[] shorter
                && shorter.length < segment.length) {
            batch.put(key, shorter);
        }
    }

    /** Brings back the events from this tau on, and says whether there were any. */
    boolean bringBack(Row row, Tau tau) {
        int before = row.segments;
        while (row.segments > 0 && row.baseTau.isAtLeast(tau)) {
            row.read(new Decoder(requireNonNull(batch.get(key(row, row.segments - 1))), texts));
            row.isUnpacked = true;
        }
        return row.segments != before;
    }

    /** A segment ends between two taus, and before any event that may yet meet its twin. The latest events stay in hand. */
    void putAway(Row row, Rows.Hiding hiding) {
        List<Event> events = row.events;
        if (events.size() <= segment + segment / 2) {
            return;
        }
        boolean keepsPending = events.size() < SEGMENTS_IN_HAND * segment;
        Tau kept = hiding.keptFrom(row);
        int from = 0;
        for (int end = 1; end < events.size() && events.size() - from > segment + segment / 2; end++) {
            Event last = events.get(end - 1);
            if (!last.stands()
                    || hiding.alters(last)
                    || last.tau.isAtLeast(kept)
                    || (keepsPending ? hiding.isPending(last.born) : hiding.isPreviewed(last.born))) {
                break;
            } else if (end - from >= segment && !events.get(end).tau.equals(last.tau)) {
                batch.put(key(row, row.segments), row.write(from, end, texts));
                advance(row, events.subList(from, end), hiding);
                from = end;
            }
        }
        if (from > 0) {
            row.dropArchived(from);
        }
    }

    /** Hidden events are left out of the readers' checkpoint. Whoever uncovers one brings it back. */
    private static void advance(Row row, List<Event> archived, Rows.Hiding hiding) {
        boolean isPlain = row.shownBase == row.base && archived.stream().allMatch(hiding::shows);
        row.segments++;
        row.base = row.stateAt(archived.getLast().tau);
        row.baseTau = archived.getLast().tau;
        if (isPlain) {
            row.shownBase = row.base;
            return;
        }
        for (Event event : archived) {
            row.shownBase = hiding.shows(event) ? event.appliedTo(row.shownBase, row.rel) : row.shownBase;
        }
    }

    private static Encoder key(Row row, int number) {
        return Space.ARCHIVE.key().raw(row.id.bytes()).number(number);
    }
}
