package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * Only its issuer revises an end, and a lost disk makes it forget that there is one. If a new definition then brings the token
 * back, all that rests on it stays dead further on. A peer notices that when a neighbour knows nothing of a stable end. It
 * <em>doubts</em> the token, the doubt goes back the way that the token came, and the issuer says that it has no end.
 */
public final class Doubts {
    private static final String ANY = "doubts to send";
    private static final int MOST_AT_A_TIME = 5_000;

    private final Exchange exchange;
    private final Exchange.Parts parts;
    private final Batch batch;

    Doubts(Exchange exchange, Exchange.Parts parts) {
        this.exchange = exchange;
        this.parts = parts;
        batch = parts.batch();
    }

    public boolean isEmpty() {
        return batch.hasNone(ANY);
    }

    /** Takes out some of this peer's doubts, each with the neighbour to ask. */
    public void take(BiConsumer<Integer, Long> action) {
        int[] taken = {0};
        batch.scan(prefix(), prefix(), (key, _) -> {
            Decoder in = new Decoder(key, prefix().size());
            action.accept(in.fixed32(), in.fixed64());
            batch.delete(key);
            return ++taken[0] < MOST_AT_A_TIME;
        });
        batch.setCounter(ANY, taken[0] < MOST_AT_A_TIME ? 0 : 1);
    }

    /** Whether {@link #answer} has anything to do in this row. */
    public boolean concern(Row row, Set<Long> doubted) {
        parts.rows().thaw(row);
        return LongStream.concat(
                        row.derivations.stream().flatMapToLong(next -> LongStream.of(next.witness())),
                        row.passes.stream().mapToLong(pass -> pass.token))
                .anyMatch(token -> isUnended(row, token, doubted));
    }

    /** Says of the doubted tokens of these rows that they have no end, and passes on the doubts about those of other peers. */
    public Exchange.Result answer(List<Row> rows, Set<Long> doubted, Stamp carrier) {
        Work work = exchange.begin(carrier, true);
        for (Row row : rows) {
            parts.rows().thaw(row);
            for (Derivation next : new ArrayList<>(row.derivations)) {
                for (long token : next.is(Derivation.COPY) ? Tokens.NONE : next.witness()) {
                    if (token == next.token && isUnended(row, token, doubted)) {
                        Inventory.revise(row, token, next.born.stamp(), Time.NEVER, parts, work);
                    } else if (!next.isLocal() && isUnended(row, token, doubted)) {
                        add(next.sender, token);
                    }
                }
            }
            for (Pass pass : row.passes) {
                if (isUnended(row, pass.token, doubted)) {
                    Inventory.revise(row, pass.token, Stamp.FIRST, Time.NEVER, parts, work);
                    Verdicts.stir(row, pass.fact.column(), Stamp.FIRST, parts.rows(), work);
                }
            }
        }
        return exchange.finish(work);
    }

    /** Looks at what a neighbour has just delivered to a row. */
    void check(Row row, Delivery delivery, int sender) {
        for (int i = 0; i < row.ends.size(); i++) {
            End end = row.ends.get(i);
            if (end.version != 0
                    && parts.marks().areStable(end.needs)
                    && delivery.derivations.stream()
                            .anyMatch(next -> next.token != end.token && next.restsOn(end.token))
                    && delivery.ends.stream().noneMatch(other -> other.token == end.token)
                    && !End.death(row.endsOf(end.token)).equals(Time.NEVER)) {
                add(sender, end.token);
            }
        }
    }

    private static boolean isUnended(Row row, long token, Set<Long> doubted) {
        return doubted.contains(token) && row.endsOf(token).stream().allMatch(end -> end.version == 0);
    }

    private void add(int neighbour, long token) {
        batch.put(prefix().fixed32(neighbour).fixed64(token), Batch.NOTHING);
        batch.setCounter(ANY, 1);
    }

    private static Encoder prefix() {
        return Space.CURSOR.key().text(ANY);
    }
}
