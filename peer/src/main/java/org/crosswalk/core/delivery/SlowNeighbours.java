package org.crosswalk.core.delivery;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Mapping;

/**
 * Keeps a neighbour that is busy, and so {@linkplain Presence not absent}, from delaying what does not go there. An origin seals in order, so
 * one message that waits there keeps back all its later transactions, and whatever is made from those. After five seconds the link's open
 * messages are therefore stuck, while the link stays awaited.
 *
 * <p>Stuck changes cost notices and leave their origins' windows, so a bulk load or an overload of all peers would feed on that. It is
 * therefore done only if few changes are concerned and neither this peer nor another neighbour is busy, or if an own transaction is kept
 * back that cannot go there. And once many are stuck, the commits that may add to them wait until the neighbour has taken them.
 */
public final class SlowNeighbours {
    /** Longer than for silence, and shorter than a seal may take. */
    private static final long PATIENCE_MS = 5_000;

    private static final int FEW_CHANGES = 1_000;

    private final Plan plan;
    private final List<Link> links;
    private final Outboxes outboxes;
    private final OwnLoad ownLoad;
    private final int mostOverdue;

    /** By the name of a table, the neighbours to which mappings lead from it. */
    private final Map<String, BitSet> targets = new HashMap<>();

    SlowNeighbours(Plan plan, List<Link> links, Outboxes outboxes, OwnLoad ownLoad, int mostOverdue) {
        this.plan = plan;
        this.links = links;
        this.outboxes = outboxes;
        this.ownLoad = ownLoad;
        this.mostOverdue = mostOverdue;
    }

    /** When the waves are to go on without what is queued on this link, if nothing is taken. */
    long deadlineMs(Link link, long nowMs) {
        Lag lag = link.lag;
        if (!link.isGreeted || link.isLaptop || outboxes.isLaptop()) {
            return Long.MAX_VALUE;
        }
        if (lag.keepsOthersBack()) {
            return Math.max(lag.sinceMs(), ownLoad.awakeSinceMs()) + PATIENCE_MS;
        }
        if (lag.sinceMs() == Long.MAX_VALUE || lag.peakWeight() > FEW_CHANGES) {
            return Long.MAX_VALUE;
        }
        long dueMs = Math.max(lag.sinceMs(), ownLoad.busyAtMs()) + PATIENCE_MS;
        return nowMs < dueMs ? dueMs : Math.max(dueMs, othersBusyAtMs(link) + PATIENCE_MS);
    }

    private long othersBusyAtMs(Link slow) {
        return links.stream()
                .filter(link -> !link.equals(slow))
                .mapToLong(link -> link.presence.heardBusyAtMs())
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** Once a turn. Returns whether something has become stuck. */
    boolean watch(Link link, long nowMs) {
        link.lag.taken(link.window.beforeUntaken());
        if (nowMs < deadlineMs(link, nowMs)) {
            return false;
        }
        link.lag.noteOverdue(link.lastSeq);
        outboxes.giveUp(link);
        return true;
    }

    /** A client has submitted these edits. */
    public void noteSubmitted(List<Edit> edits, long nowMs) {
        BitSet reached = targetsOf(edits);
        for (int i = 0; i < links.size(); i++) {
            if (!reached.get(i)) {
                links.get(i).lag.sparedMs = nowMs;
            }
        }
    }

    /** Whether these edits may go to a neighbour that is there, and has yet to take many that are stuck. */
    public boolean holdsBack(List<Edit> edits) {
        for (int i = 0; i < links.size(); i++) {
            Link link = links.get(i);
            if (link.lag.overdueWeight() > mostOverdue
                    && !link.isBehind()
                    && targetsOf(edits).get(i)) {
                return true;
            }
        }
        return false;
    }

    /** By the links' indexes. It decides only who waits, so it need not follow what an edit does to other tables. */
    private BitSet targetsOf(List<Edit> edits) {
        BitSet all = new BitSet();
        for (Edit edit : edits) {
            if (edit instanceof Edit.OfRow row) {
                all.or(targets.computeIfAbsent(row.table().name(), this::findTargets));
            }
        }
        return all;
    }

    private BitSet findTargets(String table) {
        BitSet found = new BitSet();
        follow(table, new HashSet<>(), found);
        return found;
    }

    private void follow(String table, Set<String> seen, BitSet found) {
        if (!seen.add(table)) {
            return;
        }
        String self = plan.peers.get(plan.self);
        plan.atlas
                .numbers
                .mappingsOf(plan.self)
                .mapToObj(plan.mappings::get)
                .filter(mapping -> mapping.source().equals(self) && reads(mapping, table))
                .forEach(mapping -> {
                    if (mapping.target().equals(self)) {
                        mapping.head().forEach(atom -> follow(atom.table().name(), seen, found));
                    }
                    links.stream()
                            .filter(link -> link.name.equals(mapping.target()))
                            .forEach(link -> found.set(link.index));
                });
    }

    private static boolean reads(Mapping mapping, String table) {
        return mapping.body().stream().anyMatch(atom -> atom.table().name().equals(table));
    }
}
