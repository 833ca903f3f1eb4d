package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.admission.Holds;
import org.crosswalk.admission.Violation;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/** The transactions that wait for a peer, and how they are listed among the holds. An own one and a repair are not. */
record Waiting(Exchange.Parts parts, Holds holds) {
    void forEach(Consumer<Stamp> action) {
        parts.batch().forEach(Space.WAITING.key(), (key, _) -> {
            Stamp stamp = Stamp.read(Decoder.ofKey(key));
            if (parts.marks().indexOf(stamp.origin()) < 0) {
                remove(stamp);
            } else {
                action.accept(stamp);
            }
        });
    }

    /**
     * Why it waits, or the first in the line of those that it is after.
     *
     * @param known what this decision has found for those on the way, so that a long line is walked once
     */
    String cause(Pending next, Decision decision, Docket docket, Map<Pending, String> known) {
        Set<Pending> line = new HashSet<>();
        String cause = known.get(next);
        for (Pending first = next; cause == null; ) {
            line.add(first);
            Stamp blocker = decision.blocker(first.stamp);
            Pending before = blocker == null ? null : docket.find(blocker);
            if (first.obstacle != null) {
                cause = stuck(first.obstacle);
            } else if (blocker == null) {
                cause = first.cause;
            } else if (before == null
                    || line.contains(before)
                    || (before.obstacle == null && decision.blocker(blocker) == null && before.cause.isEmpty())) {
                cause = incomplete(blocker);
            } else {
                cause = known.get(before);
                first = before;
            }
        }
        for (Pending each : line) {
            known.put(each, cause);
        }
        return cause;
    }

    private String stuck(Relevance.Obstacle obstacle) {
        Catalogue catalogue = parts.catalogue();
        return "a part of it is waiting to get from %s to %s"
                .formatted(catalogue.peer(obstacle.claim().sender), catalogue.peer(obstacle.claim().addressee));
    }

    private String incomplete(Stamp blocker) {
        return parts.catalogue().peer(blocker.origin()) + " has not completed it";
    }

    /** It is stuck, or else after the blocker, which may be pending too. */
    void list(Pending next, @Nullable Stamp blocker, @Nullable Pending before, String cause) {
        Catalogue catalogue = parts.catalogue();
        Relevance.Obstacle obstacle = next.obstacle;
        if (cause.equals(next.cause)) {
            return;
        }
        next.cause = cause;
        parts.batch().put(key(next.stamp), Batch.NOTHING);
        List<Relation> tables =
                catalogue.relationsOf(catalogue.peer(parts.policy().self()));
        if (next.stamp.isRepair() || parts.policy().isOwn(next.stamp) || tables.isEmpty()) {
            return;
        }
        List<RowId> rows =
                next.rows(parts.batch()).stream().filter(RowId::isOfTable).toList();
        if (obstacle != null) {
            holds.putWhole(next.stamp, Holds.WAITING, cause, RowId.of(obstacle.table(), List.of()));
            return;
        }
        Set<RowId> inserted = before == null || before.stamp.isRepair() ? Set.of() : before.rows(parts.batch());
        RowId edited = rows.stream()
                .filter(row -> inserted.contains(row) && parts.rows().get(row).shown() == null)
                .findFirst()
                .orElse(null);
        String other = requireNonNull(blocker).isRepair()
                ? "the recovery of " + catalogue.peer(blocker.origin())
                : blocker.name(catalogue);
        holds.putWhole(
                next.stamp,
                edited == null ? Holds.WAITING : Violation.Reason.ROW_HELD.code(),
                "it shows only with " + other + ", which waits: " + cause,
                edited != null ? edited : rows.isEmpty() ? RowId.of(tables.getFirst(), List.of()) : rows.getFirst());
    }

    /** Leaves its hold alone, which is a constraint's once it has been admitted. */
    void forget(Stamp transaction) {
        parts.batch().delete(key(transaction));
    }

    void remove(Stamp transaction) {
        forget(transaction);
        if (!parts.policy().isOwn(transaction)) {
            holds.remove(transaction);
        }
    }

    private static Encoder key(Stamp transaction) {
        return transaction.write(Space.WAITING.key());
    }
}
