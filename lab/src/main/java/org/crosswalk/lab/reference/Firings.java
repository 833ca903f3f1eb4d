package org.crosswalk.lab.reference;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.OriginRow;
import org.crosswalk.network.Peer;
import org.crosswalk.plan.Body;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.DeadEnds;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.jspecify.annotations.Nullable;

/** What a rule gives depends only on the rows that it is tried on. Most phases repeat those, so it is remembered. */
final class Firings {
    /** A column of an atom has the same slot as a column of an earlier one. */
    private record Link(int column, int earlierAtom, int earlierColumn) {}

    /** For one rule: the links of each atom, and what each choice of rows gives. */
    private record Memory(List<List<Link>> links, Map<List<Row>, List<Firing.Made>> made) {}

    /** A firing takes about as long as this many tries. */
    private static final int FIRING_TRIES = 20;

    private final Catalogue catalogue;
    private final Names names;
    private final DeadEnds deadEnds;
    private final Budget budget;
    private final Set<Integer> suspects = new HashSet<>();
    private final IdentityHashMap<Rule, Memory> memories = new IdentityHashMap<>();

    /** A row that gains one fact has most of its matches still. */
    private final IdentityHashMap<Rule.Cell, Map<List<@Nullable Reading>, List<Firing.Made>>> byMatch =
            new IdentityHashMap<>();

    private final Map<List<Reading>, Row> rows = new HashMap<>();

    /** Equal facts are made one object, which is quick to compare. */
    private final Map<Statement, Statement> statements = new HashMap<>();

    Firings(Catalogue catalogue, Names names, Budget budget) {
        this.catalogue = catalogue;
        this.names = names;
        deadEnds = new DeadEnds(catalogue);
        this.budget = budget;
        catalogue.network().peers().values().stream()
                .map(Peer::trust)
                .flatMap(trust -> Stream.concat(Stream.of(trust.general()), trust.tables().values().stream()))
                .forEach(rules -> rules.distrust().forEach(name -> suspects.add(Ids.of(name))));
    }

    Row row(List<Reading> readings) {
        return rows.computeIfAbsent(readings, Row::new);
    }

    /** Tries a rule on every choice of one row for each atom that has a row which {@code isNew}. */
    void fire(Rule rule, Function<Relation, Collection<Row>> tables, Predicate<Row> isNew, Consumer<Firing.Made> out) {
        Memory memory = memories.computeIfAbsent(rule, _ -> new Memory(links(rule.body()), new HashMap<>()));
        List<List<Row>> choices = List.of(List.of());
        for (int atom = 0; atom < rule.body().atoms().size(); atom++) {
            List<List<Row>> longer = new ArrayList<>();
            for (Row row : tables.apply(rule.body().atoms().get(atom).relation())) {
                for (List<Row> choice : choices) {
                    budget.spend(1);
                    if (mayJoin(rule.body(), memory.links().get(atom), choice, row)) {
                        longer.add(new ArrayList<>(choice));
                        longer.getLast().add(row);
                    }
                }
            }
            choices = longer;
        }
        for (List<Row> choice : choices) {
            if (Iterables.any(choice, isNew::test)) {
                memory.made().computeIfAbsent(choice, _ -> made(rule, choice)).forEach(out);
            }
        }
    }

    private List<Firing.Made> made(Rule rule, List<Row> choice) {
        Set<Firing.Made> made = new LinkedHashSet<>();
        for (Match match : Match.all(rule, choice, suspects, budget).stream()
                .flatMap(each -> confined(each, choice))
                .toList()) {
            made.addAll(byMatch.computeIfAbsent(match.cell(), _ -> new HashMap<>())
                    .computeIfAbsent(match.met(), _ -> made(match)));
        }
        return List.copyOf(made);
    }

    /** Leaves out an erasure that can erase nothing, and has a patch read its row's existence where it needs that. */
    private Stream<Match> confined(Match match, List<Row> choice) {
        Rule rule = match.rule();
        Rule.Cell cell = match.cell();
        Fact carrier = match.carrier();
        if (carrier.is(Fact.ERASURE)) {
            return deadEnds.stopsErasure(rule, cell, carrier.reference().origin()) ? Stream.of() : Stream.of(match);
        }
        int unread = match.met().indexOf(null);
        if (unread < 0
                || !OriginRow.isKnown(carrier.row())
                || !deadEnds.needsRow(rule, cell, OriginRow.table(carrier.row()))) {
            return Stream.of(match);
        }
        return choice.get(cell.carrier().atom()).readings().stream()
                .filter(row -> row.fact().column() == Relation.EXISTS
                        && !row.fact().is(Fact.ERASURE | Fact.FAILED | Fact.RECALLED)
                        && Winners.belongs(carrier, row.fact())
                        && (!rule.isRepetition() || row.fact().is(Fact.UNDER_DERIVED_PARENT)))
                .map(existence -> {
                    List<@Nullable Reading> met = new ArrayList<>(match.met());
                    met.set(unread, existence);
                    return new Match(rule, cell, met, match.slots(), suspects);
                });
    }

    private List<Firing.Made> made(Match match) {
        budget.spend(FIRING_TRIES);
        return new Firing(catalogue, names, match)
                .made().stream()
                        .map(made -> new Firing.Made(
                                statements.computeIfAbsent(made.statement(), same -> same),
                                made.depth(),
                                made.introduced(),
                                made.insertedIn()))
                        .toList();
    }

    /** Only spares the work on rows that {@link Match} would find to disagree. */
    private static boolean mayJoin(Body body, List<Link> links, List<Row> earlier, Row row) {
        Relation relation = body.atoms().get(earlier.size()).relation();
        for (Link link : links) {
            Relation other = body.atoms().get(link.earlierAtom()).relation();
            if (!row.mayJoin(relation, link.column(), earlier.get(link.earlierAtom()), other, link.earlierColumn())) {
                return false;
            }
        }
        return true;
    }

    private static List<List<Link>> links(Body body) {
        List<List<Link>> all = new ArrayList<>();
        for (Body.Atom atom : body.atoms()) {
            List<Link> links = new ArrayList<>();
            for (int earlier = 0; earlier < all.size(); earlier++) {
                for (int slot : atom.slots().toList()) {
                    int column = body.atoms().get(earlier).columnOf(slot);
                    if (column >= 0) {
                        links.add(new Link(atom.columnOf(slot), earlier, column));
                    }
                }
            }
            all.add(links);
        }
        return all;
    }
}
