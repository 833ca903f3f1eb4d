package org.crosswalk.recovery;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import org.crosswalk.completion.Link;
import org.crosswalk.network.Peer;
import org.crosswalk.plan.Ids;
import org.crosswalk.store.Batch;
import org.jspecify.annotations.Nullable;

/** What recovery knows about one neighbour: durably, and on the current connection. */
final class Neighbour {
    /** Numbers in the store. */
    enum Fact {
        SEEN_LIFE(Reset.KEPT),
        SEEN_RUN(Reset.KEPT),
        SEEN_TURN(Reset.KEPT),
        /** Names the key that the authority last listed for it. */
        KEY(Reset.KEPT),
        /** How many {@link OwedDeposits} have been queued for it, and how many of those are done. */
        OWED(Reset.KEPT),
        OWED_GIVEN(Reset.KEPT),
        /** It has not been there since this peer's definition changed. */
        IS_BEHIND(""),
        /** Its latest recovery that this peer has acted on. */
        KNOWN_LIFE(""),
        /** Format 6 counted here what a refill had yet to send. */
        REFILL_LEFT(""),
        IS_OWED_SUPPLY(""),
        /** It has recovered without this peer, and may lack transactions that it had deposited here. */
        IS_OWED_DEPOSITS(""),
        /** The repair under which it has given all its rows since then. */
        GIVEN(""),
        /** This peer has started over, and has yet to be given the neighbour's whole log. */
        OWES_REFILL(""),
        /** It is being sent the whole log. */
        IS_REFILLING(""),
        /** It may have been the only keeper of any of this many first transactions. */
        REFILL_NEEDED(""),
        /** How many it has again, and the clock of the last. */
        REFILL_DONE(""),
        REFILLED(""),
        // These are about changes of definition.
        IS_OWED_INVENTORY(""),
        IS_GIVING(""),
        /** Some rule that gave it rows has gone since its last inventory. */
        HAS_LOST_RULES(""),
        /** The number of the message that ended that. */
        LAST_ERRAND(""),
        /** The fingerprint of the definition under which it was sent. */
        LAST_ERRANDS_DEFINITION(""),
        /** Names this peer's wish for an inventory of the neighbour's, until it has had one. */
        WISH(""),
        WISH_HEARD(""),
        /** Its latest inventory that is complete. */
        SWEEP_BEFORE(""),

        // The rest is about this peer's own recovery.
        HAS_GREETED(""),
        HAS_SUPPLIED(""),
        /** When this peer found that the neighbour had lost its deposits too, by the time of day. */
        LACKED_DEPOSITS_AT(Reset.KEPT),
        /** It was gathering too, so its rows come only later. */
        IS_FELLOW("");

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
    final Link link;

    private final Batch batch;
    private final Map<Fact, String> counters = new EnumMap<>(Fact.class);

    @Nullable
    Session session;

    Neighbour(Peer peer, Link link, Batch batch) {
        this.link = link;
        this.batch = batch;
        name = peer.name();
        id = Ids.of(name);
        isLaptop = peer.link() == null;
        for (Fact fact : Fact.values()) {
            counters.put(fact, fact.counter(id));
        }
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

    Version seen() {
        return new Version(get(Fact.SEEN_LIFE), get(Fact.SEEN_RUN), get(Fact.SEEN_TURN));
    }

    /** The current connection, if the two have greeted each other on it and run the same definition. */
    @Nullable
    Session open() {
        return session != null && session.isOpen ? session : null;
    }
}
