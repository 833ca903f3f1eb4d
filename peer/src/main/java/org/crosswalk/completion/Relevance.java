package org.crosswalk.completion;

import com.google.common.base.Suppliers;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosswalk.exchange.Losses;
import org.crosswalk.exchange.Parents;
import org.crosswalk.exchange.Sightings;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.CellFlows;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Inlets;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Subject;
import org.crosswalk.plan.Way;
import org.crosswalk.plan.Ways;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Which notices matter at this peer. It is the one approximation in the core: whatever a notice leaves unsaid counts against it.
 * It goes by the mappings, by the subjects that scouts have come for, and by the origin's {@link Bounds}.
 */
final class Relevance {
    /** What a stuck message may still bring to a table here. */
    record Obstacle(Claim claim, Relation table) {}

    private record Start(int sender, int table) {}

    /** In place of a sender: the peer's own rows. */
    private static final int ITSELF = 0;

    private final Catalogue catalogue;
    private final int self;
    private final Sightings sightings;
    private final Supplier<Ways> ways;
    private final Spillage spillage;
    private final Supplier<CellFlows> flows;
    private final Map<Start, List<Way>> starts = new HashMap<>();
    private final Map<Value, Integer> tagsOfConstants = new HashMap<>();

    Relevance(Catalogue catalogue, String name, Sightings sightings, Parents parents, Supplier<CellFlows> flows) {
        this.catalogue = catalogue;
        this.sightings = sightings;
        this.flows = flows;
        self = Ids.of(name);
        ways = Suppliers.memoize(() -> new Ways(catalogue, name));
        spillage = new Spillage(catalogue, parents, ways, flows);
    }

    /** Whether what a peer has left out can come here. */
    boolean matters(Notice.After after) {
        if (after.peer() == self || after.parts().isEmpty()) {
            return after.peer() == self || anyTarget(ITSELF, after.peer()) != null;
        }
        for (Part part : after.parts()) {
            if (!catalogue.hasRelation(part.table())
                    ? anyTarget(ITSELF, after.peer()) != null
                    : !targets(after.carrier(), ITSELF, part, Bounds.ALL, true).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** What keeps a claim's transaction from showing; null if nothing of the message may come, or all of that is excused. */
    @Nullable
    Obstacle obstacle(Claim claim, @Nullable Bounds bounds, Supplier<Excuses> excuses) {
        if (claim.parts.isEmpty()) {
            Relation any = anyTarget(claim.carrier().isRepair() ? ITSELF : claim.sender, claim.addressee);
            return any == null ? null : new Obstacle(claim, any);
        }
        Map<Integer, Integer> bounded = bounds == null ? Map.of() : bounds.at(self);
        int position = 0;
        for (Part part : claim.parts) {
            int within = bounded.getOrDefault(position++, Bounds.ALL);
            if (!catalogue.hasRelation(part.table())) {
                Relation any = part.effects().isEmpty() ? null : anyTarget(ITSELF, claim.addressee);
                if (any != null
                        && !part.effects().stream()
                                .allMatch(effect -> excuses.get().hasAny(Inlets.ALIASES, effect))) {
                    return new Obstacle(claim, any);
                }
                continue;
            }
            for (Relation target : targets(claim.carrier(), claim.sender, part, within, true)) {
                if (!part.effects().stream().allMatch(effect -> isExcused(part, effect, target, excuses))) {
                    return new Obstacle(claim, target);
                }
            }
        }
        return null;
    }

    /** The same, were there no bounds and no excuses. */
    @Nullable
    Obstacle unexcused(Claim claim) {
        return obstacle(claim, null, () -> new Excuses(claim.carrier(), Stream.of()));
    }

    /**
     * What a stuck message may bring back of all that its transaction ends here; null if nothing. That is so if the same edit is
     * on its way to the only peer that has supplied it, or if it is about another row, which has only lent a parent.
     */
    @Nullable
    Obstacle restorer(Claim claim, Supplier<List<Losses.Loss>> losses) {
        for (Part part : claim.parts) {
            List<Way> ways = catalogue.hasRelation(part.table()) ? waysOf(claim.sender, part.table()) : List.of();
            for (Losses.Loss loss : ways.isEmpty() ? List.<Losses.Loss>of() : losses.get()) {
                if (loss.needs().contains(claim.carrier())
                        && ways.stream().anyMatch(way -> way.target().equals(loss.table()))
                        && part.effects().stream().anyMatch(effect -> loss.mayBeBy(effect.edit()))
                        && (loss.leavesRow()
                                || (!loss.isByDelete()
                                        && loss.cameOnlyThrough(
                                                catalogue.peer(claim.sender), catalogue.peer(claim.addressee)))
                                || !targets(claim.carrier(), claim.sender, part, Bounds.ALL, false)
                                        .contains(loss.table()))) {
                    return new Obstacle(claim, loss.table());
                }
            }
        }
        return null;
    }

    /** A stuck routing row that is meant for this peer will open the way for its subject, so it serves as a scout. Returns whether there was one. */
    boolean noteRouting(Claim claim) {
        boolean hasAny = false;
        for (Part part : claim.parts) {
            for (Way way : catalogue.hasRelation(part.table()) ? waysOf(claim.sender, part.table()) : List.<Way>of()) {
                Relation table = catalogue.relation(part.table());
                if (!way.constants().isEmpty() && namesRow(table, part) && mayHave(table, part, way.constants())) {
                    hasAny = true;
                    table.table().key().stream()
                            .filter(column -> !way.constants().containsKey(column))
                            .forEach(column -> sightings.noteScout(part.key().get(table.keyPosition(column))));
                }
            }
        }
        return hasAny;
    }

    /** An edit that has reached a column by a live route counts as arrived in that column. */
    private boolean isExcused(Part part, Part.Effect effect, Relation target, Supplier<Excuses> excuses) {
        Relation table = catalogue.relation(part.table());
        CellFlows.Cell cell = new CellFlows.Cell(table, effect.column());
        Stream<CellFlows.Cell> cells = effect.column() == Part.END ? CellFlows.cellsOf(table) : Stream.of(cell);
        boolean onlyBringsParents =
                (part.isRestated() || cells.noneMatch(each -> flows.get().reachesByItself(each, target)))
                        && hasBroughtParents(effect, target, excuses);
        if (onlyBringsParents && (effect.column() < 0 || part.isRestated())) {
            return true;
        }
        if (effect.column() == Part.END) {
            return excuses.get().hasAny(target.id(), effect)
                    || CellFlows.cellsOf(table).noneMatch(each -> flows.get().reaches(each, target));
        }
        return (onlyBringsParents
                        || !flows.get().decides(cell, target)
                        || excuses.get().hasAny(target.id(), effect))
                && CellFlows.cellsOf(target)
                        .noneMatch(to -> flows.get().carries(cell, to)
                                && !excuses.get().has(target.id(), to.column(), effect.edit()));
    }

    /** An exam that has come has its student here. The same student by another route adds nothing to his other rows. */
    private boolean hasBroughtParents(Part.Effect effect, Relation target, Supplier<Excuses> excuses) {
        return catalogue.relationsOf(target.peer()).stream()
                .anyMatch(child -> excuses.get().hasAny(child.id(), effect)
                        && parentsOf(child)
                                .anyMatch(parent -> parent.equals(target.table().name())
                                        || parentsOf(target).anyMatch(parent::equals)));
    }

    private static Stream<String> parentsOf(Relation table) {
        return table.table().foreignKeys().stream().map(Table.ForeignKey::parent);
    }

    /**
     * The tables here that a change of the row may affect. What it does to its own subject is {@code within} these {@link Bounds}.
     *
     * @param withLetThrough whether to count the rows that it may let through at a relay. No scout has come for those yet
     */
    private Set<Relation> targets(Stamp carrier, int sender, Part part, int within, boolean withLetThrough) {
        Relation table = catalogue.relation(part.table());
        Supplier<Boolean> spills = Suppliers.memoize(() -> spillage.spills(carrier, table, part));
        Set<Relation> targets = new LinkedHashSet<>();
        for (Way way : waysOf(sender, part.table())) {
            boolean isWithin = (within & Bounds.bitOf(way.target())) != 0;
            if (!targets.contains(way.target())
                    && (way.isIndirect()
                            ? spills.get()
                                    || (isWithin
                                            && way.manner() == Way.Manner.LETS_THROUGH
                                            && !part.isRestated()
                                            && withLetThrough)
                            : isWithin && isOpen(way, table, part))) {
                targets.add(way.target());
            }
        }
        return targets;
    }

    private boolean isOpen(Way direct, Relation table, Part part) {
        Subject subject = direct.subject();
        return !namesRow(table, part)
                || (subject == null ? mayHave(table, part, direct.constants()) : isScouted(table, part, subject));
    }

    private @Nullable Relation anyTarget(int sender, int peer) {
        return !catalogue.hasPeer(peer)
                ? null
                : catalogue.relationsOf(catalogue.peer(peer)).stream()
                        .flatMap(table -> waysOf(sender, table.id()).stream())
                        .map(Way::target)
                        .findFirst()
                        .orElse(null);
    }

    private static boolean namesRow(Relation table, Part part) {
        return part.key().size() == table.table().key().size();
    }

    private boolean isScouted(Relation table, Part part, Subject subject) {
        int tag = part.key().get(table.keyPosition(subject.column()));
        return tag == Names.NO_TAG || Names.tagsId(tag) != (subject.role() != 0) || sightings.hasScout(tag);
    }

    /** A placeholder may turn out to be anything. */
    private boolean mayHave(Relation table, Part part, Map<Integer, Value> constants) {
        return constants.entrySet().stream().allMatch(constant -> {
            int tag = part.key().get(table.keyPosition(constant.getKey()));
            return tag == Names.NO_TAG
                    || Names.tagsId(tag)
                    || tag == tagsOfConstants.computeIfAbsent(constant.getValue(), sightings::tag);
        });
    }

    private List<Way> waysOf(int sender, int table) {
        return starts.computeIfAbsent(
                new Start(sender, table),
                _ -> sender == ITSELF
                        ? ways.get().fromEditOf(catalogue.relation(table))
                        : ways.get().from(catalogue.peer(sender), catalogue.relation(table)));
    }
}
