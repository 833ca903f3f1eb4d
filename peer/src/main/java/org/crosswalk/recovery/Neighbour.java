package org.crosswalk.recovery;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import org.crosswalk.completion.Port;
import org.crosswalk.network.Peer;
import org.crosswalk.plan.Ids;
import org.crosswalk.store.Batch;
import org.jspecify.annotations.Nullable;

/** What recovery knows about one neighbour: durably, and on the current connection. */
final class Neighbour {
    /** Numbers in the store. */
    enum Fact {
        SEEN_RUN(Reset.KEPT),
        SEEN_TURN(Reset.KEPT),
        /** Names the latest time that it has asked for an inventory of all its tables, and that this peer has. */
        HAS_ASKED(Reset.KEPT),
        ASKED(""),
        /** The message that ends its latest inventory. */
        INVENTORY_ENDS_AT(""),
        /** It has not been there since this peer's definition changed. */
        IS_BEHIND(""),
        IS_RECOVERING(""),
        /** Its latest recovery that this peer has begun to supply. */
        LIFE(""),
        /** The last message of that supply, once it is all queued. */
        SUPPLIED_UP_TO(""),
        /** How many own transactions it may have lost, and the clock up to which it has them again. */
        REFILL_LEFT(""),
        REFILLED(""),
        // The rest is about this peer's own recovery.
        HAS_GREETED(""),
        /** The last message of its supply, once that is known. */
        SUPPLY_ENDS_AT(""),
        HAS_SUPPLIED(""),
        /** It was gathering too, so it was not muted. */
        IS_FELLOW(""),
        /** The message that told it to take back the old adverts. */
        RETRACTION("");

        private final String prefix;

        Fact(String prefix) {
            this.prefix = prefix;
        }

        String counter(int neighbour) {
            return prefix + this + " " + neighbour;
        }
    }

    final String name;
    final int id;
    final boolean isLaptop;
    final Port port;
    final Fragments fragments = new Fragments();
    private final Batch batch;
    private final Map<Fact, String> counters = new EnumMap<>(Fact.class);

    @Nullable
    Session session;

    Neighbour(Peer peer, Port port, Batch batch) {
        this.port = port;
        this.batch = batch;
        name = peer.name();
        id = Ids.of(name);
        isLaptop = peer.link() == null;
        for (Fact fact : Fact.values()) {
            counters.put(fact, fact.counter(id));
        }
        port.setRecovering(is(Fact.IS_RECOVERING));
    }

    long get(Fact fact) {
        return batch.counter(requireNonNull(counters.get(fact)));
    }

    boolean is(Fact fact) {
        return get(fact) != 0;
    }

    void set(Fact fact, long value) {
        batch.setCounter(requireNonNull(counters.get(fact)), value);
    }

    void setRecovering(boolean isRecovering) {
        set(Fact.IS_RECOVERING, isRecovering ? 1 : 0);
        port.setRecovering(isRecovering);
    }

    Version seen() {
        return new Version(get(Fact.SEEN_RUN), get(Fact.SEEN_TURN));
    }

    /** The current connection, if the two have greeted each other on it and run the same definition. */
    @Nullable
    Session open() {
        return session != null && session.isOpen ? session : null;
    }

    /** What it has last said of its progress on an open connection. */
    Hello.@Nullable Progress progress() {
        return session != null && session.isOpen && session.heard != null ? session.heard.progress() : null;
    }
}
