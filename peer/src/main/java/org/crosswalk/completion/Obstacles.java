package org.crosswalk.completion;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.crosswalk.exchange.Advert;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Gate;
import org.crosswalk.exchange.Losses;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Rows;
import org.crosswalk.exchange.Scope;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.plan.Way;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/** The open claims that may concern this peer, and whether they keep it from showing what it has. */
final class Obstacles {
    /** What is stuck behind this claim may still come to this table. */
    record Block(Claim claim, Relation table) {}

    private static final String COUNT = "obstacles";

    private final Batch batch;
    private final Rows rows;
    private final Reach reach;
    private final Prospects prospects;
    private final Predicate<Stamp> isOwn;

    Obstacles(Batch batch, Rows rows, Reach reach, Prospects prospects, Predicate<Stamp> isOwn) {
        this.isOwn = isOwn;
        this.batch = batch;
        this.rows = rows;
        this.reach = reach;
        this.prospects = prospects;
    }

    /** Keeps a claim, and returns true, if a way leads here from behind it. The scouts that open the way may yet come. */
    boolean add(Claim claim) {
        boolean concerns = claim.parts().stream().anyMatch(part -> prospects.hasWay(claim, part));
        if (concerns) {
            claim.parts().forEach(part -> prospects.noteRouting(claim, part));
            batch.put(key(claim), claim.write(new Encoder()));
            batch.count(COUNT, 1);
        }
        return concerns;
    }

    boolean remove(Claim claim) {
        boolean wasKept = batch.counter(COUNT) > 0 && batch.get(key(claim)) != null;
        if (wasKept) {
            batch.delete(key(claim));
            batch.count(COUNT, -1);
        }
        return wasKept;
    }

    void forEachTransaction(Consumer<Stamp> action) {
        batch.forEach(Space.OBSTACLE.key(), (key, _) -> action.accept(Stamp.readByOrigin(Decoder.ofKey(key))));
    }

    List<Claim> of(Stamp transaction) {
        List<Claim> claims = new ArrayList<>(0);
        if (batch.counter(COUNT) > 0) {
            batch.forEach(
                    transaction.writeByOrigin(Space.OBSTACLE.key()),
                    (_, value) -> claims.add(Claim.read(new Decoder(value))));
        }
        return claims;
    }

    static boolean areAny(Batch batch) {
        return batch.counter(COUNT) > 0;
    }

    /**
     * A stuck edit does not block if it has arrived here too, and live routes lead to every table that the stuck one leads
     * to. Otherwise the two connected peers of a triangle could exchange nothing.
     *
     * @param isNear the claims for which that excuse is not needed
     */
    @Nullable
    Block block(List<Claim> claims, Parcels.Contents contents, Predicate<Claim> isNear) {
        Set<Long> arrived = contents.edits();
        Set<Reach.Cut> cuts = new HashSet<>();
        claims.forEach(claim -> cuts.add(Reach.Cut.of(claim)));
        // An update may end cells that it does not write, and send them again, as when a grade is looked up in a scale.
        Supplier<Boolean> takesMore = Suppliers.memoize(() -> contents.rows().stream()
                .anyMatch(row -> Losses.hasAnyBy(
                        rows.get(row), claims.getFirst().carrier(), route -> reach.isCut(route, cuts))));
        Supplier<Set<Long>> torn =
                Suppliers.memoize(() -> torn(claims.getFirst().carrier(), contents, cuts));
        BiPredicate<Claim, Claim.Part> isOutrun = prospects.outrunAmong(claims);
        for (Claim claim : claims) {
            boolean hasAll = isOwn.test(claim.carrier());
            for (Claim.Part part : claim.parts()) {
                boolean hasHarmed = Gate.scopeOf(part.edit()) == Scope.CELLS
                        ? arrived.contains(Gate.wholeOf(part.edit())) && takesMore.get()
                        : arrived.contains(harmOf(part.edit()));
                int edited = Gate.tableOf(part.edit());
                List<Way> ways = hasHarmed
                        ? prospects.waysOf(claim, part)
                        : hasAll
                                ? List.of()
                                : prospects.of(claim, part, !arrived.isEmpty() && isOutrun.test(claim, part));
                for (Way way : ways) {
                    if (hasHarmed
                            || isNear.test(claim)
                            || !hasArrived(part.edit(), way, arrived)
                            || (edited != 0
                                    && !reach.leadsAround(claim.carrier().origin(), edited, way.target(), cuts))
                            || torn.get().contains(Gate.wholeOf(part.edit()))) {
                        return new Block(claim, way.target());
                    }
                }
            }
        }
        return null;
    }

    /** The edits of which values have come, but only by links on which more is stuck. No live route has brought those. */
    private Set<Long> torn(Stamp transaction, Parcels.Contents contents, Set<Reach.Cut> cuts) {
        Map<Long, Boolean> isTorn = new HashMap<>();
        for (RowId row : contents.rows()) {
            for (Advert advert : rows.get(row).adverts()) {
                if (advert.gate().carrier().equals(transaction)) {
                    boolean isStuck = reach.usesAny(advert.route(), cuts);
                    advert.gate()
                            .edits()
                            .forEach(edit -> isTorn.merge(Gate.wholeOf(edit), isStuck, Boolean::logicalAnd));
                }
            }
        }
        return Maps.filterValues(isTorn, Boolean::booleanValue).keySet();
    }

    /** What {@link #block} needs to know of the edits that a message brings. */
    static Set<Long> arrivalsOf(Message message, Catalogue catalogue) {
        Set<Long> arrived = new HashSet<>();
        for (Delivery delivery : message.deliveries()) {
            delivery.forEachGate(gate -> gate.edits().forEach(edit -> {
                arrived.add(edit);
                if (Gate.isShare(edit) && !isRenewed(delivery)) {
                    arrived.add(in(delivery.row().owner(), edit));
                }
            }));
            if (isCollateral(delivery, catalogue)) {
                delivery.forEachGate(gate -> gate.edits().forEach(edit -> arrived.add(harmOf(edit))));
            }
        }
        return arrived;
    }

    /**
     * Whether it ends a child only because the row by which its parent was sent has gone. The parent is then sent again by
     * another row, and the child with it, perhaps on a route that is stuck.
     */
    private static boolean isCollateral(Delivery delivery, Catalogue catalogue) {
        return delivery.adverts().isEmpty()
                && !delivery.news().isEmpty()
                && delivery.row().kind() != RowId.Kind.ALIAS
                && delivery.news().stream()
                        .flatMap(news -> news.gate().edits().stream())
                        .allMatch(edit -> Gate.isShare(edit) && Gate.scopeOf(edit) == Scope.ROW)
                && !catalogue
                        .relation(delivery.row().owner())
                        .table()
                        .foreignKeys()
                        .isEmpty();
    }

    /** An exam that is sent again because its course was does not stand for the exam that has caused that. */
    private static boolean isRenewed(Delivery delivery) {
        return delivery.adverts().stream()
                .map(Advert::entry)
                .anyMatch(entry -> entry.column() == Relation.EXISTS && entry.sharing() == Rule.Sharing.NONE);
    }

    private static long harmOf(long edit) {
        return ~Gate.wholeOf(edit);
    }

    /** A course that has come with another exam does not stand for this one, but only for what it says of the course. */
    private static boolean hasArrived(long edit, Way way, Set<Long> arrived) {
        long share = Gate.shareOf(edit);
        return arrived.contains(Gate.wholeOf(edit))
                || arrived.contains(
                        edit == share || way.isIndirect()
                                ? share
                                : in(way.target().id(), share));
    }

    private static long in(int table, long share) {
        return share ^ (long) table << Integer.SIZE;
    }

    private static Encoder key(Claim claim) {
        return claim.writeId(claim.carrier().writeByOrigin(Space.OBSTACLE.key()));
    }
}
