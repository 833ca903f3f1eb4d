package org.crosswalk.log;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.protocol.Status;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * The requests that were committed twice, because an old copy of this peer took them again before it had its log back. Both
 * transactions were acknowledged, so a person has to decide about the second.
 */
public record Repeats(Batch batch, Catalogue catalogue) {
    /** As long as a client may count on its id. */
    private static final long LISTED_FOR_US = Duration.ofDays(30).toMillis() * 1000;

    private static final int MOST_NAMED = 3;
    private static final String ANY = Log.KEPT + "repeats";

    void add(String id, Stamp first, Stamp second) {
        batch.setCounter(ANY, 1);
        batch.put(
                Space.REPEAT.key().fixed64(second.clock()),
                new Encoder()
                        .text("the rows of request '%s', which was committed as %s and after a restore again as %s"
                                .formatted(id, first.name(catalogue), second.name(catalogue))));
    }

    /** The recent ones, ahead of other collisions. */
    public Status.Rows before(Status.Rows others, long wallMs) {
        if (batch.hasNone(ANY)) {
            return others;
        }
        List<String> all = new ArrayList<>();
        batch.scan(
                Space.REPEAT.key(),
                Space.REPEAT.key().fixed64(Math.max(0, wallMs * 1000 - LISTED_FOR_US)),
                (_, words) -> all.add(new Decoder(words).text()));
        long count = all.size() + others.count();
        all.addAll(others.rows());
        return new Status.Rows(count, List.copyOf(all.subList(0, Math.min(MOST_NAMED, all.size()))));
    }
}
