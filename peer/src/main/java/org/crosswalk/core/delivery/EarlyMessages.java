package org.crosswalk.core.delivery;

import static java.util.Objects.requireNonNull;

import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;

/**
 * What a laptop sends before its campus's recovery can take it. That waits on disk, so the laptop can send all in one visit. None of it is
 * answered or outlasts a restart, so the laptop keeps its own copy as usual.
 */
public final class EarlyMessages {
    private final Link link;

    // The places of the queue's ends.
    private long first;
    private long end;

    private long lastSeq;
    private boolean areAll;

    EarlyMessages(Link link) {
        this.link = link;
    }

    /** Empties the link's inbox. A new connection repeats those of the last. */
    public void store(Batch batch) {
        while (link.inbox.poll() instanceof Link.Incoming next) {
            if (next.seq() > lastSeq) {
                lastSeq = next.seq();
                batch.put(
                        key(end++),
                        new Encoder().number(next.seq()).octet(next.flags()).bytes(next.body()));
                areAll |= next.body().length > 0 && Message.decode(next.body()).note() instanceof RepairNote.Supplied;
            }
            link.untoldBytes += next.body().length;
        }
    }

    /** Whether the laptop has said that it has supplied its rows. */
    public boolean areAll() {
        return areAll;
    }

    public boolean isEmpty() {
        return first == end;
    }

    /** The sender's window is free up to here. */
    long lastSeq() {
        return lastSeq;
    }

    Link.Incoming remove(Batch batch) {
        Decoder in = new Decoder(requireNonNull(batch.get(key(first))));
        batch.delete(key(first++));
        return new Link.Incoming(in.number(), in.octet(), in.bytes());
    }

    /** The laptop has begun a new life. */
    void clear(Batch batch) {
        while (!isEmpty()) {
            batch.delete(key(first++));
        }
        lastSeq = 0;
        areAll = false;
    }

    private Encoder key(long place) {
        return Space.EARLY_MESSAGE.key().number(link.index).fixed64(place);
    }
}
