package org.crosswalk.lab.simulation.second;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.crosswalk.engine.SecondEngine;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.lab.simulation.check.Attempt;
import org.crosswalk.plan.Ids;
import org.crosswalk.recovery.Reset;
import org.crosswalk.store.Batch;

/** The transactions in all logs, as of each peer's last turn. They are known while their origin is down, or has lost them. */
final class Committed {
    /** {@code disk} is the one on which it was committed. */
    private record Known(String origin, Transaction transaction, MemoryStore disk) {}

    /** What a peer was at when its log was last read. */
    private record Bookmark(SecondEngine engine, long activity, long lastClock) {}

    private final ReferenceScene scene;
    private final SortedMap<Stamp, Known> known = new TreeMap<>();
    private final Map<String, Bookmark> bookmarks = new HashMap<>();

    /** Those that their origin's log lacks at present. */
    private final Set<Stamp> missing = new HashSet<>();

    private final Map<String, MemoryStore> firstDisks = new HashMap<>();

    /** The peers that an old copy has reached before it was noticed. */
    private final Set<String> misled = new HashSet<>();

    /** The disks whose peer has been told that they lack something: by the restore command, by a neighbour, or by their being empty. */
    private final Set<MemoryStore> noticed = new HashSet<>();

    /** What old copies committed before they were noticed. */
    private final Set<Stamp> unwitting = new HashSet<>();

    private boolean hasBackdated;

    Committed(ReferenceScene scene) {
        this.scene = scene;
    }

    /** In the order of their stamps. */
    List<Transaction> all() {
        return known.values().stream().map(Known::transaction).toList();
    }

    /** Whether it may be gone for good with a disk; or, for its origin, whether that is an old copy which lacks it. */
    boolean isDoubtful(Transaction transaction, String peer) {
        return missing.contains(transaction.stamp())
                && (transaction.stamp().origin() == Ids.of(peer)
                        || attemptOf(transaction).map(Attempt::mayBeLost).orElse(true));
    }

    /** Whether an old copy has used a stamp that its lost self had sealed. Nobody can tell that such a transaction is missing. */
    boolean hasBackdated() {
        return hasBackdated;
    }

    /**
     * Whether a peer has shown a transaction of an old copy while that lacked an earlier one, since the last quiet phase. It takes
     * the earlier one for complete.
     */
    boolean isMisled(Host host) {
        if (missing.stream().anyMatch(lacking -> isPassedAt(host, lacking))) {
            misled.add(host.name());
        }
        return misled.contains(host.name());
    }

    /** To be called after each turn of the peer. */
    void read(Host host, long activity) {
        SecondEngine engine = host.second();
        Bookmark last = bookmarks.get(host.name());
        if (last != null
                && last.equals(new Bookmark(engine, activity, last.lastClock()))
                && engine.log(last.lastClock(), 1).isEmpty()) {
            return;
        }
        List<Transaction> log = scene.log(host.name());
        bookmarks.put(
                host.name(),
                new Bookmark(
                        engine,
                        activity,
                        log.isEmpty() ? 0 : log.getLast().stamp().clock()));
        known.forEach((stamp, one) -> {
            if (one.origin().equals(host.name())) {
                missing.add(stamp);
            }
        });
        // A peer that the origin cannot reach shows all its stamps from the start, so that alone proves nothing.
        boolean mayBeOld = !host.disk().equals(firstDisks.computeIfAbsent(host.name(), _ -> host.disk()));
        if (mayBeOld
                && (Reset.isRestored(new Batch(host.disk()))
                        || engine.status().state().equals("recovering"))) {
            noticed.add(host.disk());
        }
        for (Transaction transaction : log) {
            missing.remove(transaction.stamp());
            if (mayBeOld && !noticed.contains(host.disk()) && !known.containsKey(transaction.stamp())) {
                unwitting.add(transaction.stamp());
            }
            hasBackdated |= mayBeOld
                    && !known.containsKey(transaction.stamp())
                    && scene.cluster().hosts().stream()
                            .anyMatch(other -> !other.equals(host)
                                    && other.isUp()
                                    && other.second().shows(transaction.stamp()));
            known.merge(
                    transaction.stamp(),
                    new Known(host.name(), transaction, host.disk()),
                    (first, _) -> new Known(host.name(), transaction, first.disk()));
        }
        // A power cut has undone these before anybody could hear of them.
        known.values()
                .removeIf(one -> missing.contains(one.transaction().stamp())
                        && one.disk().equals(host.disk())
                        && attemptOf(one.transaction()).isEmpty());
    }

    /** In a quiet network, every log is whole again. */
    void forgetLost() {
        known.keySet().removeAll(missing);
        missing.clear();
        misled.clear();
        hasBackdated = false;
    }

    private boolean isPassedAt(Host host, Stamp lacking) {
        Known earlier = known.get(lacking);
        return earlier != null
                && !earlier.origin().equals(host.name())
                && !isDoubtful(earlier.transaction(), host.name())
                && known.tailMap(lacking).values().stream()
                        .anyMatch(later -> later.origin().equals(earlier.origin())
                                && !later.disk().equals(earlier.disk())
                                && unwitting.contains(later.transaction().stamp())
                                && !missing.contains(later.transaction().stamp())
                                && host.second().shows(later.transaction().stamp()));
    }

    /** Empty unless it has been acknowledged. */
    private Optional<Attempt> attemptOf(Transaction transaction) {
        Optional<String> id = Optional.of(scene.id(transaction));
        return scene.attempts().stream()
                .filter(attempt -> attempt.transaction().equals(id))
                .findFirst();
    }
}
