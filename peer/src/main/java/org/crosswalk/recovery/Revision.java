package org.crosswalk.recovery;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.completion.Completion;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.log.Log;
import org.crosswalk.network.Mapping;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.recovery.Neighbour.Fact;
import org.crosswalk.store.Batch;
import org.jspecify.annotations.Nullable;

/**
 * Brings neighbours up to date after this peer's definition has changed, each whenever it turns up with the same one: it is
 * sent everything again, and takes back what it had before. Those that are there at one time share a repair.
 */
final class Revision {
    private static final String LATEST = Reset.KEPT + "revision";
    private static final String SENT = Reset.KEPT + "sent before revision";

    private final int self;
    private final Catalogue catalogue;
    private final Batch batch;
    private final Log log;
    private final Completion completion;
    private final Collection<Neighbour> neighbours;
    private final Resending resending;

    /** Those that the current repair is for. One that drops out gets another later, so none of this is stored. */
    private final List<Neighbour> served = new ArrayList<>();

    private @Nullable Stamp repair;
    private boolean isSent;

    Revision(Recovery.Parts parts, Collection<Neighbour> neighbours, Resending resending) {
        this.neighbours = neighbours;
        this.resending = resending;
        self = parts.shared().policy().self();
        catalogue = parts.shared().catalogue();
        batch = parts.shared().batch();
        log = parts.log();
        completion = parts.completion();
    }

    /** Notes how far a link's messages were numbered, since a neighbour may never have left the definition that comes back. */
    static void noteSent(Batch batch, long sequence) {
        batch.setCounter(SENT, Math.max(batch.counter(SENT), sequence));
    }

    /** Names this peer's latest change of definition. */
    long latest() {
        return batch.counter(LATEST);
    }

    /** To be called once this peer has worked out its rows by the new definition. */
    void begin(long name, Stamp claimed) {
        batch.setCounter(LATEST, name);
        for (Neighbour neighbour : neighbours) {
            neighbour.port.leapPast(batch.counter(SENT));
            neighbour.set(Fact.MUST_RETRACT, 1);
            neighbour.set(Fact.IS_BEHIND, 1);
            neighbour.setOwed(true);
            completion.claimAhead(neighbour.name, claimed, fedTables(neighbour));
        }
    }

    /** A neighbour that has changed its definition has dropped what was on its way to it. */
    void heard(Neighbour neighbour, long revision, Stage own) {
        if (revision != 0 && revision != neighbour.get(Fact.REVISION)) {
            neighbour.set(Fact.REVISION, revision);
            if (own != Stage.GATHERING) {
                neighbour.setOwed(true);
            }
        }
    }

    void disconnected(Neighbour neighbour) {
        served.remove(neighbour);
    }

    boolean isDue() {
        return repair == null
                ? neighbours.stream().anyMatch(Revision::isWaiting)
                : !isSent
                        || served.stream().allMatch(neighbour -> neighbour.port.isPast(neighbour.get(Fact.RETRACTION)));
    }

    void next(long wallMs) {
        Stamp current = repair;
        if (current == null) {
            neighbours.stream().filter(Revision::isWaiting).forEach(served::add);
            repair = log.drawRepair(wallMs);
            completion.openRepair(repair);
            if (served.stream().allMatch(neighbour -> neighbour.port.isLeaf() && !neighbour.is(Fact.MUST_RETRACT))) {
                // A leaf hears of no seal before it has everything, so own transactions need not wait for it.
                completion.sealRepair();
            }
            resending.rewind(self);
            isSent = false;
        } else if (!isSent && !served.isEmpty()) {
            if (!resending.nextAfterLoss(self, served, current)) {
                served.forEach(neighbour -> resending.finish(neighbour, current, neighbour.is(Fact.MUST_RETRACT)));
                isSent = true;
            }
        } else {
            for (Neighbour neighbour : served) {
                neighbour.set(Fact.MUST_RETRACT, 0);
                neighbour.setOwed(false);
            }
            served.clear();
            completion.sealRepair();
            repair = null;
        }
    }

    private Set<Integer> fedTables(Neighbour neighbour) {
        Set<Integer> tables = new TreeSet<>();
        for (Mapping mapping : catalogue.network().mappings()) {
            if (Ids.of(mapping.source()) == self && mapping.target().equals(neighbour.name)) {
                mapping.head()
                        .forEach(atom -> tables.add(catalogue
                                .relation(neighbour.name, atom.table().name())
                                .id()));
            }
        }
        return tables;
    }

    private static boolean isWaiting(Neighbour neighbour) {
        return neighbour.is(Fact.IS_OWED) && neighbour.open() != null;
    }
}
