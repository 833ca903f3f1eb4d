package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Offer;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The steps that need no rule: placing a fact by a binding, binding a placeholder by what else is in its cell, and giving a
 * column its NULL. A fact keeps its spelling, so a binding takes nothing back and only adds placements.
 */
final class Bindings {
    /** The first is to be bound to the second. */
    record Pair(Value high, Value low) {}

    private static final long PLACEMENT = 1;
    private static final long EVIDENCE = 2;
    private static final long NULL = 3;
    private static final long BID = 5;

    /** A placement keeps all of its fact. */
    static final Candidates.Likeness SAME_FACT = (a, b) -> a.derivation.value.equals(b.derivation.value)
            && a.fact().equals(b.fact())
            && a.spelt().equals(b.spelt());

    static final Candidates.Likeness SAME_VALUE = (a, b) -> a.derivation.value.equals(b.derivation.value);

    static final Candidates.Likeness SAME_VALUE_AND_SOURCE = (a, b) ->
            SAME_VALUE.areAlike(a, b) && a.fact().source().equals(b.fact().source());

    private final Exchange.Parts parts;
    private final Choice choice;
    private final Rows rows;
    private final Cuts cuts;
    private final Map<Integer, Set<Integer>> nullable = new HashMap<>();

    Bindings(Exchange.Parts parts, Plan plan, Cuts cuts) {
        this.cuts = cuts;
        this.parts = parts;
        rows = parts.rows();
        choice = new Choice(2, rows);
        plan.nullable().forEach((table, columns) -> nullable.put(table.id(), new TreeSet<>(columns)));
    }

    static @Nullable Pair unify(@Nullable Value a, @Nullable Value b) {
        if (a == null || b == null || a.equals(b) || !isUsable(a) || !isUsable(b)) {
            return null;
        }
        Pair pair = Policy.lower(a, b) < 0 ? new Pair(b, a) : new Pair(a, b);
        return Names.isBindable(pair.high()) ? pair : null;
    }

    /** Takes the steps that read a changed row. */
    void follow(Change change, Firing.Run run) {
        Row row = change.row;
        if (row.id.kind() == RowId.Kind.HOLDER) {
            return;
        }
        long columns = (change.inRound & Change.OWN_STEPS) != 0 ? Change.ALL : change.inRound;
        if (!nullable.isEmpty()
                && nullable.containsKey(row.id.owner())
                && (columns & Change.bit(Relation.EXISTS)) != 0) {
            giveNulls(row, run);
        }
        boolean hasNames = false;
        for (int i = 0; i < row.derivations.size(); i++) {
            Derivation next = row.derivations.get(i);
            hasNames |= next.parent == null && Names.isBindable(next.value);
        }
        if (hasNames) {
            findEvidence(row, columns, run);
        }
        if (!row.id.isOfTable()) {
            acceptBids(row, Offer.SOLE_BID, run);
            acceptBids(row, Offer.SHARED_BID, run);
            followAlias(row, change.since, run);
            return;
        }
        for (int i = 0; i < row.id.key().size(); i++) {
            hasNames |= Names.isBindable(row.id.key().get(i));
        }
        if (hasNames) {
            // Once it has a place, each new binding leads it on. That finds it by the index, which lists no empty row.
            if (row.places.isEmpty() && !row.derivations.isEmpty()) {
                lead(row, run.work());
            }
            place(row, columns, change.since, run);
        }
    }

    private static boolean isUsable(Value value) {
        return value.isReal() || Names.isBindable(value);
    }

    private void giveNulls(Row row, Firing.Run run) {
        List<Premise> existences = new ArrayList<>(2);
        for (Derivation next : row.derivations) {
            if (next.isPickedFor(Relation.EXISTS) && next.spelt == null && !next.fact.is(Fact.FAILED | Fact.ERASURE)) {
                existences.add(Premise.carrying(row, next, run));
            }
        }
        Choice.Step step = combination -> {
            Fact of = combination.premises()[0].fact();
            int flags = Fact.DEFAULT | Fact.STOPGAP | (of.flags() & (Fact.SHARED | Fact.RESTATED));
            for (int column : nullable.getOrDefault(row.id.owner(), Set.of())) {
                Fact fact =
                        new Fact(column, Value.NULL, of.source(), of.reference(), flags, of.conversions(), of.depth());
                if (parts.catalogue().relation(row.id.owner()).keyPosition(column) < 0) {
                    send(row.id, fact, NULL, combination, run);
                }
            }
        };
        take(step, row.id, run, new Candidates(existences, SAME_FACT));
    }

    private void findEvidence(Row row, long columns, Firing.Run run) {
        Map<Integer, List<Premise>> losers = new TreeMap<>();
        for (Derivation loser : row.derivations) {
            Value name = loser.value;
            int column = loser.fact.column();
            if (loser.isPickedFor(column)
                    && (columns & Change.bit(column)) != 0
                    && isAsSpelt(loser)
                    && (row.id.isOfTable()
                            ? Policy.isLinked(name) && !row.id.key().contains(name) && !loser.fact.isChosenPlaceholder()
                            : column == Fact.BINDING && Names.isBindable(name))) {
                losers.computeIfAbsent(column, _ -> new ArrayList<>()).add(Premise.carrying(row, loser, run));
            }
        }
        losers.forEach((column, ofCell) -> findEvidence(row, column, ofCell, run));
    }

    private void findEvidence(Row row, int column, List<Premise> losers, Firing.Run run) {
        List<Premise> rivals = new ArrayList<>();
        Premise.collect(row, row, column, true, run, rows, rivals);
        rivals.removeIf(rival -> !isAsSpelt(rival.derivation)
                || rival.fact().is(Fact.DEFAULT | Fact.STOPGAP | Fact.MOVED)
                || !isUsable(rival.derivation.value));
        Choice.Step step = new Choice.Step() {
            private Value lower = Value.NULL;

            @Override
            public boolean take(int read, Premise premise) {
                lower = read == 0 ? premise.derivation.value : lower;
                return read == 0 || Policy.lower(lower, premise.derivation.value) < 0;
            }

            @Override
            public void draw(Combination combination) {
                Fact binding =
                        Fact.binding(lower, combination.premises()[0].fact().source());
                send(RowId.alias(combination.premises()[1].derivation.value), binding, EVIDENCE, combination, run);
            }
        };
        take(step, row.id, run, new Candidates(rivals, SAME_VALUE_AND_SOURCE), new Candidates(losers, SAME_VALUE));
    }

    private static boolean isAsSpelt(Derivation derivation) {
        return derivation.value.equals(derivation.fact.value())
                && !derivation.fact.is(Fact.FAILED | Fact.ERASURE | Fact.RECALLED);
    }

    private void acceptBids(Row alias, int column, Firing.Run run) {
        List<Premise> bids = new ArrayList<>(0);
        Premise.collect(alias, alias, column, true, run, rows, bids);
        bids.removeIf(bid -> column == Offer.SHARED_BID && bid.derivation.value.isReal());
        if (bids.isEmpty()) {
            return;
        }
        Choice.Step step = combination -> {
            Fact bid = combination.premises()[0].fact();
            Pair pair = requireNonNull(unify(bid.value(), alias.id.key().getFirst()));
            send(RowId.alias(pair.high()), Fact.binding(pair.low(), bid.source()), BID, combination, run);
        };
        take(step, alias.id, run, new Candidates(bids, SAME_VALUE_AND_SOURCE));
    }

    private void followAlias(Row alias, Stamp since, Firing.Run run) {
        boolean hasGrown = false;
        for (Derivation binding : alias.derivations) {
            if (binding.isPickedFor(Fact.BINDING) && !alias.places.contains(RowId.alias(binding.value))) {
                alias.places = Row.plus(alias.places, RowId.alias(binding.value));
                rows.touch(alias);
                hasGrown = true;
            }
        }
        if (hasGrown) {
            leadAll(alias.id.key().getFirst(), new HashSet<>(), run.work());
        }
        List<Premise> bindings = new ArrayList<>();
        Premise.collect(alias, alias, Fact.BINDING, true, run, rows, bindings);
        if (bindings.stream().anyMatch(Premise::isStirred)) {
            Candidates values = new Candidates(bindings, SAME_VALUE);
            Value name = alias.id.key().getFirst();
            List<Row> naming = parts.index().naming(name).stream()
                    .filter(RowId::isOfTable)
                    .map(rows::get)
                    .toList();
            for (Row row : naming) {
                rows.thaw(row, since);
                place(row, name, values, picks(row, Change.ALL, name, run), run);
            }
            endEchoes(alias, naming, run.work());
        }
    }

    /**
     * An own edit shows before its ends have come round to its echoes. Once it has ended their binding, those would show as rows of
     * their own. So the rows that have the placeholder get those of its ends that they rest on at once.
     */
    private void endEchoes(Row alias, List<Row> naming, Work work) {
        if (work.isReturn || work.carrier.isRepair() || !parts.policy().isOwn(work.carrier)) {
            return;
        }
        List<End> ofBindings = alias.endsSince(work.startedAt);
        if (ofBindings.isEmpty()) {
            return;
        }
        Map<Long, End> ends = new HashMap<>();
        Stream.concat(ofBindings.stream(), naming.stream().flatMap(row -> row.endsSince(work.startedAt).stream()))
                .filter(end -> end.version == 0 && end.time.stamp().equals(work.carrier))
                .forEach(end -> ends.putIfAbsent(end.token, end));
        for (Row row : naming) {
            row.derivations.stream()
                    .filter(next -> next.isAtHome() && next.sender != 0)
                    .flatMapToLong(next -> Arrays.stream(next.witness()))
                    .distinct()
                    .filter(token ->
                            ends.containsKey(token) && row.endsOf(token).isEmpty())
                    .mapToObj(token -> requireNonNull(ends.get(token)))
                    .forEach(end ->
                            work.mail.to(parts.policy().self(), row.id).add(end, end.needs, end.lastBirth, null));
        }
    }

    private void leadAll(Value name, Set<Value> seen, Work work) {
        for (RowId id : seen.add(name) ? parts.index().naming(name) : Set.<RowId>of()) {
            if (id.isOfTable()) {
                lead(rows.get(id), work);
            } else if (id.kind() == RowId.Kind.ALIAS) {
                leadAll(id.key().getFirst(), seen, work);
            }
        }
    }

    /** Notes every row that this one could belong to under any choice of holds, whether or not anything is placed there. */
    private void lead(Row row, Work work) {
        if (!hasBoundKey(row.id)) {
            return;
        }
        Relation table = parts.catalogue().relation(row.id.owner());
        List<List<Value>> choices = new ArrayList<>();
        for (int column : table.table().key()) {
            Set<Value> values = new LinkedHashSet<>();
            addReachable(row.id.key().get(choices.size()), values);
            choices.add(values.stream().map(table.type(column)::fitOrKeep).toList());
        }
        Set<RowId> known = new HashSet<>(row.places);
        for (List<Value> key : Lists.cartesianProduct(choices)) {
            RowId id = RowId.of(table, List.copyOf(key));
            if (!id.equals(row.id) && known.add(id)) {
                Row place = rows.get(id);
                row.places = Row.plus(row.places, id);
                place.members = Row.plus(place.members, row.id);
                rows.touch(row);
                rows.touch(place);
                rows.thaw(place);
                cuts.extend(place, row, work);
            }
        }
    }

    private boolean hasBoundKey(RowId row) {
        for (Value value : row.key()) {
            if (Names.isBindable(value) && !rows.get(RowId.alias(value)).places.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    private void addReachable(Value value, Set<Value> values) {
        if (values.add(value) && Names.isBindable(value)) {
            rows.get(RowId.alias(value))
                    .places
                    .forEach(next -> addReachable(next.key().getFirst(), values));
        }
    }

    /** Places what is new in a row by the bindings of all its names. */
    private void place(Row row, long columns, Stamp since, Firing.Run run) {
        rows.thaw(row, since);
        Set<Value> names = new LinkedHashSet<>(row.id.key());
        for (Derivation next : row.derivations) {
            if (next.isPickedFor(next.fact.column()) && Names.isBindable(next.value)) {
                names.add(next.value);
            }
        }
        for (Value name : names) {
            Row alias = Names.isBindable(name) ? rows.get(RowId.alias(name)) : null;
            if (alias != null && !alias.places.isEmpty()) {
                rows.thaw(alias, since);
                List<Premise> facts = picks(row, columns, name, run);
                if (facts.stream().anyMatch(Premise::isStirred)) {
                    List<Premise> bindings = new ArrayList<>();
                    Premise.collect(alias, alias, Fact.BINDING, true, run, rows, bindings);
                    place(row, name, new Candidates(bindings, SAME_VALUE), facts, run);
                }
            }
        }
    }

    /** The picked derivations of a row that have a name in their key or as their value. */
    private static List<Premise> picks(Row row, long columns, Value name, Firing.Run run) {
        boolean isInKey = row.id.key().contains(name);
        List<Premise> found = new ArrayList<>();
        for (Derivation next : row.derivations) {
            if (next.isPickedFor(next.fact.column())
                    && (columns & Change.bit(next.fact.column())) != 0
                    && (isInKey || next.value.equals(name))) {
                found.add(Premise.carrying(row, next, run));
            }
        }
        return found;
    }

    private void place(Row row, Value name, Candidates bindings, List<Premise> facts, Firing.Run run) {
        Relation table = parts.catalogue().relation(row.id.owner());
        long kind = Tokens.mix(PLACEMENT, name.hashCode());
        Choice.Step step = combination -> {
            Premise fact = combination.premises()[0];
            Value bound = combination.premises()[1].derivation.value;
            List<Value> key = new ArrayList<>(row.id.key());
            for (int i = 0; i < key.size(); i++) {
                if (key.get(i).equals(name)) {
                    key.set(i, table.type(table.table().key().get(i)).fitOrKeep(bound));
                }
            }
            Derivation next = fact.derivation;
            Derivation placed = send(RowId.of(table, List.copyOf(key)), next.fact, kind, combination, run);
            if (placed != null) {
                placed.spelt = fact.spelt();
                placed.value =
                        next.value.equals(name) ? table.type(next.fact.column()).fitOrKeep(bound) : next.value;
            }
        };
        take(step, row.id, run, new Candidates(facts, SAME_FACT), bindings);
    }

    /** Takes a step that has one or two reads, for the sake of a row. */
    void take(Choice.Step step, RowId about, Firing.Run run, Candidates... reads) {
        choice.make(reads, reads.length, step, about, run);
    }

    /** Sends this peer what is due of a conclusion, and returns its derivation if that is. */
    @Nullable
    Derivation send(RowId to, Fact fact, long kind, Combination combination, Firing.Run run) {
        Derivation next = combination.derives() ? combination.conclude(fact, kind) : null;
        if (next != null && !combination.isDue(next)) {
            return null;
        }
        Delivery delivery = run.work().mail.to(parts.policy().self(), to);
        combination.sendEnds(delivery, null);
        if (next != null) {
            next.state = kind == NULL ? 0 : Derivation.BUILT_IN;
            delivery.derivations.add(next);
        }
        return next;
    }
}
