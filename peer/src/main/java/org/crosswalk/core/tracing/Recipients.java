package org.crosswalk.core.tracing;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.crosswalk.core.delivery.Notice;
import org.crosswalk.core.delivery.Pages;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Retrospect;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.value.Tau;

/** Collects the neighbours that have been sent something of a transaction, each with the transactions in which that was said. */
final class Recipients {
    private final Traced traced;
    private final Tau txn;
    private final Map<Integer, SortedSet<Tau>> carriers = new HashMap<>();

    /** The claims that many speakers repeat. One carrier of each will do. */
    private final Set<List<Object>> repeated = new HashSet<>();

    /** A late transaction may only take back what later ones had said. No saying has that, but a notice does while it is stuck. Nothing is ever stuck for a laptop. */
    Recipients(Traced traced, Tau txn) {
        this.traced = traced;
        this.txn = txn;
        Pages pages = traced.delivery().pages;
        for (Notice notice : pages.isStuck(txn) ? Notice.read(pages.notices(txn)) : List.<Notice>of()) {
            if (notice.from() == traced.plan().self
                    && notice.head() != Plan.SCOUT
                    && notice.insert().isNone()) {
                add(notice.to(), txn);
            }
        }
        traced.delivery().links.stream()
                .filter(link -> link.isLaptop && traced.delivery().rewrites.hasAny(link, txn))
                .forEach(link -> add(link.peer, txn));
    }

    void visit(Row speaker) {
        // What an item had said of a row that was then deleted here has been taken back.
        Tau deleted = speaker.state().lives(speaker.rel).stream()
                .findFirst()
                .filter(life -> life.isHidden())
                .map(life -> life.left())
                .orElse(Tau.NONE);
        for (Retrospect.Sent sent : traced.retrospect().sentSince(speaker, false, txn)) {
            Change change = sent.change();
            boolean isOfGuard = change.head == Plan.SCOUT && change.key.length == 1;
            boolean isTakenBack =
                    change.body.exists() && change.txn.isBefore(deleted) && deleted.origin() != txn.origin();
            if (!isOfGuard
                    && !isTakenBack
                    && (change.txn.equals(txn)
                            || (Authorship.includes(change, txn)
                                    && (change.source != 0
                                            || repeated.add(List.of(sent.peer(), change.head, change.row)))))) {
                add(sent.peer(), change.txn);
            }
        }
    }

    private void add(int peer, Tau carrier) {
        carriers.computeIfAbsent(peer, _ -> new TreeSet<>()).add(carrier);
    }

    /** Its own wave may be what rewrites a later transaction, so it counts as a carrier wherever something is queued. */
    SortedMap<String, List<String>> byName() {
        SortedMap<String, List<String>> named = new TreeMap<>();
        for (Status.Link link : traced.delivery().status()) {
            if (carriers.get(traced.plan().peer(link.peer())) instanceof SortedSet<Tau> some) {
                named.put(
                        link.peer(),
                        Stream.concat(link.backlog() > 0 ? Stream.of(txn) : Stream.empty(), some.stream())
                                .distinct()
                                .map(traced.plan()::name)
                                .toList());
            }
        }
        return named;
    }
}
