package org.crosswalk.core.recovery;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.request.Signatures;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.model.value.Tau;

/** Reads the log that a peer has got back, a page at a time. An entry counts even if its predecessor is lost: it was acknowledged. */
final class LogReader {
    private static final int PAGE_BYTES = 50_000;

    private final Plan plan;
    private final Batch batch;
    private final Meta meta;
    private int pageBytes;
    private boolean isDone;

    LogReader(Plan plan, Batch batch, Meta meta) {
        this.plan = plan;
        this.batch = batch;
        this.meta = meta;
    }

    /** They come first in their entry, so the rest is not read. */
    static void forEachLateStart(Tau stamp, byte[] entry, Consumer<Change> visitor) {
        Decoder in = new Decoder(entry);
        in.tau();
        for (int left = in.count();
                left > 0 && Change.read(in, stamp) instanceof Change next && next.isLateStart();
                left--) {
            visitor.accept(next);
        }
    }

    static boolean hasOnlyStarts(Tau stamp, byte[] entry) {
        Decoder in = new Decoder(entry);
        in.tau();
        List<Change> starts = new ArrayList<>();
        forEachLateStart(stamp, entry, starts::add);
        return !starts.isEmpty() && starts.size() == in.count();
    }

    boolean isDone() {
        return isDone;
    }

    /** The changes of the next entries. It counts those as logged, and tells of each request with its answer, of each page of kept history, and of each word on whether more is to come. */
    List<Change> next(BiConsumer<String, byte[]> requests, Consumer<byte[]> history, BiConsumer<Tau, Boolean> parts) {
        Map<Tau, byte[]> page = new LinkedHashMap<>();
        pageBytes = 0;
        batch.scan(Space.LOG.key(), Space.LOG.key().tau(meta.lastLogged.next()), (key, entry) -> {
            page.put(Decoder.ofKey(key).tau(), entry);
            pageBytes += entry.length;
            return pageBytes < PAGE_BYTES;
        });
        isDone = pageBytes < PAGE_BYTES;
        List<Change> changes = new ArrayList<>();
        page.forEach((stamp, entry) -> {
            meta.lastLogged = stamp;
            meta.logged++;
            Decoder in = new Decoder(entry);
            in.tau();
            for (Change change : in.list(() -> Change.read(in, stamp))) {
                changes.add(change.at(plan.rels.get(change.head), change.feed, change.edit));
            }
            if (in.hasMore()) {
                String id = in.text();
                byte[] answer = in.bytes();
                if (!id.isEmpty()) {
                    requests.accept(id, answer);
                }
            }
            if (in.hasMore()) {
                Signatures.put(stamp.clock(), Signatures.read(in), batch);
            }
            if (in.hasMore()) {
                history.accept(in.bytes());
            }
            if (in.hasMore() && in.bytes() instanceof byte[] aliases && aliases.length > 0) {
                LoggedAliases.restore(aliases, batch);
            }
            if (in.hasMore()) {
                parts.accept(stamp, in.number() == 1);
            }
        });
        return changes;
    }
}
