package org.crosswalk.core.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.delivery.Message;
import org.crosswalk.core.delivery.RepairNote;
import org.crosswalk.core.deposits.Deposits;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.program.Fate;
import org.crosswalk.core.program.Numbers;
import org.crosswalk.core.program.Version;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.core.store.Store;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;

/**
 * The neighbours whose mappings with this peer have all been dropped. Once the log is kept elsewhere they are <i>released</i>, and a
 * recovery goes on without them. It checks each when they next meet, and starts over with it if it has anything after all: a transaction
 * that the log lacks, or rows that were never taken back. It does the same with those that it has missed, since its folder was outdated.
 */
public final class FormerNeighbours {
    /** Where a neighbour stands with the latest recovery. It is stored by name, and outlasts a start-over. */
    private enum Standing {
        USUAL,
        UNCHECKED,
        /** It has yet to give its copy of the log back. */
        HAS_NO_ROWS,
        NEEDED
    }

    private final Store store;
    private final Batch batch;
    private final Deposits deposits;
    private final List<Link> links;
    private final List<Link> unchecked = new ArrayList<>();
    private boolean hasFoundRows;

    public FormerNeighbours(Layers layers, Store store, Set<String> released, Set<String> missed) {
        this.store = store;
        batch = layers.batch();
        deposits = layers.delivery().deposits;
        links = layers.delivery().links;
        Set<String> formers = of(layers.plan().network, layers.plan().peers.get(layers.plan().self));
        for (Link link : links) {
            boolean isFormer = formers.contains(link.name());
            if (layers.meta().isRecovering && standing(link) != Standing.NEEDED) {
                set(link, isFormer && released.contains(link.name()) ? Standing.UNCHECKED : Standing.USUAL);
            } else if (missed.contains(link.name()) && !link.isClosed) {
                set(link, Standing.UNCHECKED);
            }
            if (isFormer) {
                link.markFormer();
            }
            if (standing(link) == Standing.UNCHECKED || standing(link) == Standing.HAS_NO_ROWS) {
                link.doNotAwait();
                unchecked.add(link);
            }
        }
        links.forEach(deposits::noteStanding);
    }

    public static Set<String> of(Network network, String peer) {
        Set<String> formers = new TreeSet<>(network.neighbours(peer));
        Numbers numbers = Atlas.of(network).numbers;
        for (Version version : numbers.versionsOf(numbers.peer(peer))) {
            Mapping mapping = version.mapping();
            if (version.fate() != Fate.DROPPED
                    && (mapping.source().equals(peer) || mapping.target().equals(peer))) {
                formers.remove(mapping.source().equals(peer) ? mapping.target() : mapping.source());
            }
        }
        return formers;
    }

    private static Encoder key(Link link) {
        return Space.FORMER_NEIGHBOUR.key().text(link.name());
    }

    private Standing standing(Link link) {
        return batch.get(key(link)) instanceof byte[] name
                ? Standing.valueOf(new Decoder(name).text())
                : Standing.USUAL;
    }

    private void set(Link link, Standing standing) {
        if (standing != standing(link)) {
            batch.put(key(link), new Encoder().text(standing.name()));
        }
    }

    boolean isUnchecked(Link link) {
        return unchecked.contains(link);
    }

    /** Returns whether the message is to be applied. */
    boolean check(Link link, Message message) {
        if (!unchecked.contains(link) || standing(link) != Standing.UNCHECKED) {
            return true;
        }
        hasFoundRows |= message.note() instanceof RepairNote.Inventory page
                ? !page.counts().isEmpty()
                : !message.changes().isEmpty() && !message.is(Message.CREDIT);
        if (!hasFoundRows && message.note() instanceof RepairNote.Supplied) {
            set(link, Standing.HAS_NO_ROWS);
        }
        return !hasFoundRows;
    }

    /** If so, this turn's batch is dropped. So those that the next recovery needs are written at once. */
    boolean mustStartOver() {
        if (!hasFoundRows && !deposits.hasMissedOwnEntry()) {
            return false;
        }
        Batch now = new Batch(store);
        unchecked.stream()
                .filter(Link::isGreeted)
                .forEach(link -> now.put(key(link), new Encoder().text(Standing.NEEDED.name())));
        now.commit();
        return true;
    }

    /** Once a turn. */
    void endChecks() {
        for (Link link : List.copyOf(unchecked)) {
            if (standing(link) == Standing.HAS_NO_ROWS && deposits.hasLogFrom(link)) {
                set(link, Standing.USUAL);
                unchecked.remove(link);
            }
        }
    }

    void recovered() {
        links.stream().filter(link -> standing(link) == Standing.NEEDED).forEach(link -> set(link, Standing.USUAL));
    }
}
