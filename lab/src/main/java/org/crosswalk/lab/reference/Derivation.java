package org.crosswalk.lab.reference;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.network.Trust;
import org.crosswalk.plan.Homes;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Offer;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;

/** One peer's part in the fixpoint of one phase. It takes facts in, and takes every step that they allow. */
final class Derivation {
    private final State state;
    private final Site site;
    private final Chase.Setting setting;
    private final Consumer<Chase.Shipment> links;
    private final Facts facts = new Facts();

    /** The least depth with which each fact has come. */
    private final Map<Statement, Integer> depths = new HashMap<>();

    /** The verdicts on which the facts depend. */
    private final Map<Statement, Boolean> asked = new HashMap<>();

    /** The placements that no step has read yet. */
    private final Queue<Placement> unread = new ArrayDeque<>();

    /** For each bindable placeholder, the placements in tables that hold it. */
    private final Map<Value, List<Placement>> holders = new HashMap<>();

    /** For each table's id, its rows as the rules last saw them. */
    private final Map<Integer, Map<RowId, Row>> tables = new HashMap<>();

    private final Set<RowId> changed = new LinkedHashSet<>();

    Derivation(State state, Chase.Setting setting, Consumer<Chase.Shipment> links) {
        this.state = state;
        this.setting = setting;
        this.links = links;
        site = state.site();
        state.logged().forEach(statement -> arrive(statement, 0));
    }

    Facts facts() {
        return facts;
    }

    /** Whether the peer's verdicts of now would give just the same. */
    boolean stillHolds() {
        return asked.entrySet().stream().allMatch(verdict -> state.passes(verdict.getKey()) == verdict.getValue());
    }

    /** Takes the steps that read something new. Returns false if nothing was new. */
    boolean step() {
        if (unread.isEmpty() && changed.isEmpty()) {
            return false;
        }
        while (!unread.isEmpty()) {
            Placement placement = unread.remove();
            if (placement.statement().isBid()) {
                acceptBid(placement.statement());
                continue;
            }
            weighEvidence(placement);
            if (placement.row().isOfTable()) {
                placeFurther(placement);
            } else {
                useBinding(placement.statement());
            }
        }
        fireRules();
        return true;
    }

    private void arrive(Statement statement, int depth) {
        arrive(statement, depth, Stamp.FIRST);
    }

    void arrive(Statement statement, int depth, Stamp insertedIn) {
        setting.budget().spend(1);
        Integer known = depths.get(statement);
        if ((known != null && known <= depth)
                || state.cuts().cuts(statement, insertedIn)
                || (known == null && isUnobservable(statement, depth))) {
            return;
        }
        depths.put(statement, depth);
        place(statement.asSpelt());
        facts.of(statement).forEach(placement -> changed.add(placement.row()));
        if (statement.isExistence()) {
            site.withNulls(statement).forEach(each -> arrive(each, depth));
        }
    }

    /**
     * Leaves out a worse copy, of which a cycle would make one for each lap. It would never stand or pass, and the better
     * copy goes wherever it would. That is not so for one that was there before, which may go on passing; for one that a
     * failed copy cannot replace; or for another linked placeholder, which could be bound.
     */
    private boolean isUnobservable(Statement statement, int depth) {
        Fact fact = statement.fact();
        for (Placement placement : facts.in(statement.row())) {
            Statement other = placement.statement();
            if (other.isBetterCopyOf(statement)
                    && other.row().equals(statement.row())
                    && depthOf(other) <= depth
                    && other.fact().ages().cover(fact.ages())
                    && fact.is(Fact.COMBINED) == other.fact().is(Fact.COMBINED)
                    && (fact.is(Fact.LOOKED_UP) || !other.fact().is(Fact.LOOKED_UP))
                    && fact.others()
                            .suspects()
                            .containsAll(other.fact().others().suspects())
                    && (fact.is(Fact.FAILED) || !other.fact().is(Fact.FAILED))
                    && (!Winners.isLinked(fact.value())
                            || fact.value().equals(other.fact().value()))) {
                return !state.before().has(statement);
            }
        }
        return false;
    }

    private void place(Placement placement) {
        if (facts.add(placement)) {
            unread.add(placement);
            changed.add(placement.row());
        }
    }

    private void placeFurther(Placement placement) {
        for (Value placeholder : placement.bindables()) {
            holders.computeIfAbsent(placeholder, _ -> new ArrayList<>()).add(placement);
            bindings(placeholder).forEach(binding -> placeBy(binding, placement));
        }
    }

    private List<Statement> bindings(Value placeholder) {
        return facts.in(RowId.alias(placeholder)).stream()
                .map(Placement::statement)
                .filter(statement -> !statement.isBid())
                .toList();
    }

    private void acceptBid(Statement bid) {
        Fact fact = bid.fact();
        boolean isVeto = fact.column() == Offer.SHARED_BID && fact.value().isReal();
        if (!isVeto && passes(bid)) {
            Firing.unify(Optional.of(fact.value()), Optional.of(bid.row().key().getFirst()), fact.source())
                    .forEach(made -> arrive(made.statement(), 0));
        }
    }

    private void useBinding(Statement binding) {
        Value placeholder = binding.row().key().getFirst();
        holders.getOrDefault(placeholder, List.of()).forEach(placement -> placeBy(binding, placement));
        state.introducedTo(placeholder).forEach(to -> follow(binding, to));
    }

    private void placeBy(Statement binding, Placement placement) {
        setting.budget().spend(facts.of(placement.statement()).size());
        if (passes(binding)) {
            Value placeholder = binding.row().key().getFirst();
            place(placement.with(
                    site.relation(placement.row()),
                    value -> value.equals(placeholder) ? binding.fact().value() : value));
        }
    }

    private void weighEvidence(Placement placement) {
        // The bindings that this makes are in other rows.
        for (Placement other : facts.in(placement.row())) {
            if (other.column() == placement.column()) {
                setting.budget().spend(1);
                bindByEvidence(placement, other);
                bindByEvidence(other, placement);
            }
        }
    }

    private void bindByEvidence(Placement unknown, Placement lower) {
        Value placeholder = unknown.value();
        boolean isOpen = unknown.row().isOfTable()
                ? Winners.isLinked(placeholder)
                        && !unknown.row().key().contains(placeholder)
                        && !Winners.isChosen(unknown.fact())
                : Names.isBindable(placeholder);
        if (isOpen
                && Winners.lower(lower.value(), placeholder) < 0
                && !unknown.is(Fact.FAILED | Fact.ERASURE | Fact.RECALLED)
                && !lower.is(Fact.FAILED | Fact.ERASURE | Fact.DEFAULT | Fact.STOPGAP | Fact.MOVED)
                && unknown.hasValueAsSpelt()
                && lower.hasValueAsSpelt()
                && passes(lower.statement())) {
            arrive(Statement.binding(placeholder, lower.value(), lower.fact().source()), 0);
        }
    }

    private void fireRules() {
        Set<Row> fresh = new HashSet<>();
        Set<Integer> touched = new HashSet<>();
        for (RowId id : changed) {
            if (id.isOfTable()) {
                Row row = read(id);
                tables.computeIfAbsent(id.owner(), _ -> new LinkedHashMap<>()).put(id, row);
                fresh.add(row);
                touched.add(id.owner());
            }
        }
        changed.clear();
        for (Rule rule : site.plan().rules()) {
            if (Iterables.any(
                    rule.body().atoms(),
                    atom -> touched.contains(atom.relation().id()))) {
                Relation target = rule.target();
                String receiver = target == null ? site.name() : target.peer();
                setting.firings().fire(rule, this::rows, fresh::contains, made -> send(made, receiver));
            }
        }
    }

    private Row read(RowId id) {
        List<Reading> readings = new ArrayList<>();
        for (Placement placement : facts.in(id)) {
            Statement statement = placement.statement();
            readings.add(new Reading(placement, depthOf(statement), !site.mayTest(statement) || passes(statement)));
        }
        setting.budget().spend(readings.size());
        return setting.firings().row(readings);
    }

    private Collection<Row> rows(Relation relation) {
        return tables.getOrDefault(relation.id(), Map.of()).values();
    }

    private void send(Firing.Made made, String receiver) {
        links.accept(new Chase.Shipment(site.name(), receiver, made.statement(), made.depth(), made.insertedIn()));
        for (Value placeholder : receiver.equals(site.name()) ? List.<Value>of() : made.introduced()) {
            Statement statement = made.statement();
            Relation table = site.relation(statement.row());
            for (int column = 0; column < table.table().columns().size(); column++) {
                int position = table.keyPosition(column);
                if (position >= 0
                        ? statement.row().key().get(position).equals(placeholder)
                        : statement.fact().column() == column
                                && statement.fact().value().equals(placeholder)) {
                    Relation owner = Homes.ownerOf(table, column, site.catalogue());
                    Trust.Rules own = trustAt(receiver)
                            .tables()
                            .getOrDefault(owner.table().name(), Trust.Rules.NONE);
                    introduce(
                            placeholder,
                            new State.Introduction(receiver, own.distrust().isEmpty() ? null : owner));
                }
            }
        }
    }

    private void introduce(Value placeholder, State.Introduction to) {
        if (state.introduce(placeholder, to)) {
            bindings(placeholder).forEach(binding -> follow(binding, to));
        }
    }

    private void follow(Statement binding, State.Introduction to) {
        Trust trust = trustAt(to.neighbour());
        Relation judge = to.judge();
        String origin = site.origin(binding.fact().source());
        if (!(judge == null
                ? trust.general().distrust().contains(origin)
                : trust.distrusts(judge.table().name(), origin))) {
            links.accept(new Chase.Shipment(site.name(), to.neighbour(), binding.asFollowed(judge), 0, Stamp.FIRST));
            if (Names.isBindable(binding.fact().value())) {
                introduce(binding.fact().value(), to);
            }
        }
    }

    private Trust trustAt(String peer) {
        return site.catalogue().network().peer(peer).trust();
    }

    private boolean passes(Statement statement) {
        return asked.computeIfAbsent(statement, state::passes);
    }

    private int depthOf(Statement statement) {
        return Objects.requireNonNull(depths.get(statement));
    }
}
