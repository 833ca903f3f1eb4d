package org.crosswalk.recovery;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.exchange.Doubts;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowWalk;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/** Sends this peer's {@link Doubts} on their way, and answers those of its neighbours. A token names no row, so it looks at all. */
final class DoubtedTokens {
    private static final String JOB = "answering doubts";

    private final Recovery.Parts parts;
    private final Batch batch;
    private final Doubts doubts;
    private final Collection<Neighbour> neighbours;
    private final RowQueue queue;
    private final Instalments instalments;
    private final Set<Long> doubted = new HashSet<>();

    DoubtedTokens(Recovery.Parts parts, Collection<Neighbour> neighbours) {
        this.parts = parts;
        this.neighbours = neighbours;
        batch = parts.shared().batch();
        doubts = parts.exchange().doubts();
        queue = new RowQueue(parts.shared(), JOB, RowQueue.Order.OLDEST_FIRST);
        instalments = new Instalments(parts, JOB);
        batch.forEach(prefix(), (key, _) -> doubted.add(new Decoder(key, prefix().size()).fixed64()));
    }

    void add(List<Long> tokens) {
        tokens.forEach(token -> batch.put(prefix().fixed64(token), Batch.NOTHING));
        doubted.addAll(tokens);
        queue.begin();
    }

    boolean isDue() {
        return !doubts.isEmpty() || (!doubted.isEmpty() && instalments.hasRoom());
    }

    void work(long wallMs) {
        if (!doubts.isEmpty()) {
            send();
        } else if (queue.isListing()) {
            queue.list(RowWalk::new, row -> doubts.concern(row, doubted) ? RowQueue.maker(row) : null);
        } else if (!queue.isEmpty()) {
            List<Row> rows = queue.take();
            instalments.pay(wallMs, repair -> doubts.answer(rows, doubted, repair));
        } else {
            doubted.forEach(token -> batch.delete(prefix().fixed64(token)));
            doubted.clear();
        }
    }

    private void send() {
        ListMultimap<Integer, Long> byNeighbour =
                MultimapBuilder.hashKeys().arrayListValues().build();
        doubts.take(byNeighbour::put);
        Stamp carrier = Stamp.sealedRepair(parts.shared().policy().self());
        neighbours.stream()
                .filter(neighbour -> byNeighbour.containsKey(neighbour.id))
                .forEach(neighbour ->
                        parts.completion().post(neighbour.link, carrier, Errands.doubt(byNeighbour.get(neighbour.id))));
    }

    private static Encoder prefix() {
        return Space.CURSOR.key().text("doubted");
    }
}
