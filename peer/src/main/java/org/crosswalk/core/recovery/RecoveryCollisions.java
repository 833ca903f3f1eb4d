package org.crosswalk.core.recovery;

import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.value.Tau;

/**
 * Where an old copy of this peer, before it had its log back, has clashed with the lost disk: it has committed a request again, which keeps
 * its first answer, or has entered a value that loses to one of that disk. Both were acknowledged, so a person has to decide.
 */
final class RecoveryCollisions {
    private record Repeat(long foundAtMs, String words) {}

    /** As long as a client may count on its id. */
    private static final long LISTED_FOR_MS = Duration.ofDays(30).toMillis();

    private static final int MOST_NAMED = 3;

    private final Plan plan;
    private final Batch batch;
    /** By the transaction that is in doubt. */
    private final NavigableMap<Tau, Repeat> repeats = new TreeMap<>();

    RecoveryCollisions(Plan plan, Batch batch) {
        this.plan = plan;
        this.batch = batch;
        batch.forEach(Space.REPEAT.key(), (key, value) -> {
            Decoder in = new Decoder(value);
            repeats.put(Decoder.ofKey(key).tau(), new Repeat(in.signed(), in.text()));
        });
    }

    /** Puts back the answer to a request, which begins with its transaction's stamp. The log is read in the order of those. */
    void restore(String id, byte[] answer, long wallMs) {
        Encoder key = Space.REQUEST.key().text(id);
        Tau stamp = new Decoder(answer).tau();
        Tau first = batch.get(key) instanceof byte[] known ? new Decoder(known).tau() : Tau.NEVER;
        if (stamp.isBefore(first)) {
            batch.put(key, answer);
        } else if (stamp.isAfter(first)) {
            String words = "the rows of request '%s', which was committed as %s and after a restore again as %s"
                    .formatted(id, plan.name(first), plan.name(stamp));
            note(stamp, words, wallMs);
        }
    }

    /** A transaction is listed once. */
    void note(Tau stamp, String words, long wallMs) {
        if (repeats.putIfAbsent(stamp, new Repeat(wallMs, words)) == null) {
            batch.put(
                    Space.REPEAT.key().tau(stamp), new Encoder().signed(wallMs).text(words));
        }
    }

    Status.Rows status(long wallMs) {
        if (repeats.isEmpty()) {
            return new Status.Rows(0, List.of());
        }
        List<String> recent = repeats.values().stream()
                .filter(repeat -> wallMs < repeat.foundAtMs + LISTED_FOR_MS)
                .map(Repeat::words)
                .toList();
        return new Status.Rows(recent.size(), recent.stream().limit(MOST_NAMED).toList());
    }
}
