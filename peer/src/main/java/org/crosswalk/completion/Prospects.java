package org.crosswalk.completion;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.crosswalk.exchange.Gate;
import org.crosswalk.exchange.Scope;
import org.crosswalk.exchange.Sightings;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Routing;
import org.crosswalk.plan.Subject;
import org.crosswalk.plan.Way;
import org.crosswalk.plan.Ways;
import org.crosswalk.value.Value;

/** Which of this peer's tables a stuck row may still affect. Whatever a claim leaves unsaid counts against it. */
final class Prospects {
    private record Start(int sender, int table) {}

    private final Catalogue catalogue;
    private final Sightings sightings;

    private final Supplier<Ways> ways;
    private final Supplier<Set<Integer>> routing;

    private final Map<Start, List<Way>> starts = new HashMap<>();
    private final Map<Relation, List<Integer>> parentPositions = new HashMap<>();
    private final Map<Value, Integer> tagsOfConstants = new HashMap<>();

    Prospects(Catalogue catalogue, Supplier<Ways> ways, Sightings sightings) {
        this.catalogue = catalogue;
        this.sightings = sightings;
        this.ways = ways;
        routing = Suppliers.memoize(() -> Routing.tables(catalogue));
    }

    boolean hasWay(Claim claim, Claim.Part part) {
        return !waysOf(claim, part).isEmpty();
    }

    /** A stuck routing row that is meant for this peer will open the way for its subject, so it serves as a scout. */
    void noteRouting(Claim claim, Claim.Part part) {
        Relation table = catalogue.relation(part.table());
        for (Way way : part.key().size() == table.table().key().size() ? waysOf(claim, part) : List.<Way>of()) {
            if (!way.constants().isEmpty() && mayHave(table, part, way.constants())) {
                table.table().key().stream()
                        .filter(column -> !way.constants().containsKey(column))
                        .forEach(column -> sightings.noteScout(part.key().get(table.keyPosition(column))));
            }
        }
    }

    /**
     * Tells the stuck rows that may let through a routing row of their own transaction which has got further. That cannot be if
     * the claims name all of the subject's companions, since those that are meant for this peer then serve as scouts.
     */
    BiPredicate<Claim, Claim.Part> outrunAmong(List<Claim> claims) {
        Supplier<SetMultimap<Integer, Long>> named = Suppliers.memoize(() -> companionsIn(claims));
        return (claim, part) -> {
            int companions = Gate.companionsOf(part.edit());
            return companions == Gate.UNCOUNTED
                    || named.get().get(subjectOf(claim, part)).size() < companions;
        };
    }

    private SetMultimap<Integer, Long> companionsIn(List<Claim> claims) {
        SetMultimap<Integer, Long> named = HashMultimap.create();
        for (Claim claim : claims) {
            for (Claim.Part part : claim.parts()) {
                if (routing.get().containsAll(List.of(part.table(), Gate.tableOf(part.edit())))) {
                    named.put(subjectOf(claim, part), Gate.wholeOf(part.edit()));
                }
            }
        }
        named.removeAll(Names.NO_TAG);
        return named;
    }

    private int subjectOf(Claim claim, Claim.Part part) {
        Relation table = catalogue.relation(part.table());
        for (Way way : part.key().size() == table.table().key().size() ? waysOf(claim, part) : List.<Way>of()) {
            Subject subject = way.subject();
            if (subject != null) {
                return Names.subjectOf(part.key().get(table.keyPosition(subject.column())));
            }
        }
        return Names.NO_TAG;
    }

    /** The ways that are open. One that lets a routing row through is so only if that row may have outrun this one. */
    List<Way> of(Claim claim, Claim.Part part, boolean isOutrun) {
        Relation table = catalogue.relation(part.table());
        boolean namesRow = part.key().size() == table.table().key().size();
        boolean isNarrow = namesRow && isNarrow(claim, part, table);
        Map<Subject, Boolean> scouted = new HashMap<>();
        List<Way> open = new ArrayList<>(0);
        for (Way way : waysOf(claim, part)) {
            Subject subject = way.subject();
            boolean isOpen = way.isIndirect()
                    ? !isNarrow || (isOutrun && way.manner() == Way.Manner.LETS_THROUGH)
                    : !namesRow
                            || (subject == null
                                    ? mayHave(table, part, way.constants())
                                    : scouted.computeIfAbsent(subject, _ -> isScouted(table, part, subject)));
            if (isOpen) {
                open.add(way);
            }
        }
        return open;
    }

    /** Whether it leaves alone all that this peer has about other subjects. Origins that share a parent may upset each other. */
    private boolean isNarrow(Claim claim, Claim.Part part, Relation table) {
        Scope scope = Gate.scopeOf(part.edit());
        List<Integer> parents = parentPositions.computeIfAbsent(table, ways.get()::parentPositions);
        if (scope == Scope.WIDE || (parents.isEmpty() && part.ends() && sightings.isMixed(Names.NO_TAG))) {
            return false;
        }
        return parents.stream()
                .map(part.key()::get)
                .noneMatch(tag -> scope == Scope.CELLS
                        ? sightings.isMixed(tag)
                        : sightings.isForeignTo(claim.carrier().origin(), tag));
    }

    private boolean isScouted(Relation table, Claim.Part part, Subject subject) {
        int tag = part.key().get(table.keyPosition(subject.column()));
        return tag == Names.NO_TAG || Names.tagsId(tag) != (subject.role() != 0) || sightings.hasScout(tag);
    }

    /** A placeholder may turn out to be anything. */
    private boolean mayHave(Relation table, Claim.Part part, Map<Integer, Value> constants) {
        return constants.entrySet().stream().allMatch(constant -> {
            int tag = part.key().get(table.keyPosition(constant.getKey()));
            return tag == Names.NO_TAG
                    || Names.tagsId(tag)
                    || tag == tagsOfConstants.computeIfAbsent(constant.getValue(), sightings::tag);
        });
    }

    List<Way> waysOf(Claim claim, Claim.Part part) {
        return starts.computeIfAbsent(
                new Start(claim.sender(), part.table()),
                _ -> claim.isSequel()
                        ? ways.get().fromEditOf(catalogue.relation(part.table()))
                        : ways.get().from(catalogue.peer(claim.sender()), catalogue.relation(part.table())));
    }
}
