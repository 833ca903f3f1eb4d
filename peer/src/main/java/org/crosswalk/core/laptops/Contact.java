package org.crosswalk.core.laptops;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * How much of its campus's rows one laptop is sure to have been sent. Whenever the two have all of each other's, it knows everything so
 * far, and so does each transaction that comes from it afterwards. Where that is in doubt it is taken to know nothing.
 */
final class Contact {
    private static final char KIND = 'a';
    /** An older note is only more lenient. */
    private static final long NOTED_EVERY = Tau.clockAt(60_000) - Tau.clockAt(0);

    private final Batch batch;
    private final Link link;

    /** The laptop's transactions after this clock had been sent all that was here up to {@link #known}. */
    private long after;

    private long known;
    private long notedKnown = -1;
    /** Of all that the laptop is known to have committed. */
    private long latest;

    private boolean wasConnected;

    Contact(Batch batch, Link link) {
        this.batch = batch;
        this.link = link;
        if (batch.get(key().tau(Tau.NEVER)) instanceof byte[] note) {
            Decoder in = new Decoder(note);
            long clock = in.number();
            // Format 12 has noted only when the connection ended.
            notedKnown = known = in.hasMore() ? clock : 0;
            after = in.hasMore() ? in.number() : 0;
        }
    }

    private Encoder key() {
        return Space.LIMITED.key().octet(KIND).number(link.peer);
    }

    boolean wasEverNoted() {
        List<byte[]> first = new ArrayList<>(1);
        batch.scan(key(), key(), (key, _) -> !first.add(key));
        return !first.isEmpty();
    }

    void heard(Tau txn) {
        latest = Math.max(latest, txn.clock());
    }

    /** The campus's rows have changed from this clock on. */
    void changedAt(long clock) {
        known = Math.clamp(clock - 1, 0, known);
        save();
    }

    /** @param isAllQueued the campus has no work left that could send something */
    void note(boolean isAllQueued, long clock) {
        if (link.isGreeted() && !wasConnected) {
            // A hello raises the clock past all that the laptop has committed while it was away.
            latest = clock;
        }
        wasConnected = link.isGreeted() && !link.isRecovering();
        if (link.isRecovering()) {
            // An old copy of its disk may have been edited.
            known = 0;
        } else if (isAllQueued && link.isLevel()) {
            after = latest;
            known = clock;
        }
        save();
    }

    private void save() {
        if (notedKnown < 0 || known < notedKnown || known > notedKnown + NOTED_EVERY) {
            batch.put(key().tau(Tau.NEVER), new Encoder().number(known).number(after));
            notedKnown = known;
        }
    }

    /** The clock up to which the laptop had been sent everything when it made a transaction. */
    long before(Tau txn) {
        return txn.clock() > after ? Math.min(known, txn.clock()) : 0;
    }
}
