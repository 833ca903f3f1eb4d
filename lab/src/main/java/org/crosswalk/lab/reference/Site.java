package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.network.Trust;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;

/** What never changes about one peer: its tables, its rules and its trust. */
final class Site {
    private final Catalogue catalogue;
    private final String name;
    private final int id;
    private final Plan plan;
    private final Trust trust;

    /** For each table's id, the columns in which some rule tests facts that are no stopgaps. */
    private final Map<Integer, Set<Integer>> tested = new HashMap<>();

    Site(Catalogue catalogue, String name) {
        this.catalogue = catalogue;
        this.name = name;
        id = Ids.of(name);
        plan = Plan.of(catalogue, name);
        trust = catalogue.network().peer(name).trust();
        for (Rule rule : plan.rules()) {
            for (Rule.Cell cell : rule.cells()) {
                for (Rule.Read read : cell.reads()) {
                    if (rule.tests(cell, read)) {
                        Relation relation = rule.body().atoms().get(read.atom()).relation();
                        tested.computeIfAbsent(relation.id(), _ -> new HashSet<>())
                                .add(read.column());
                    }
                }
            }
        }
    }

    Catalogue catalogue() {
        return catalogue;
    }

    String name() {
        return name;
    }

    Plan plan() {
        return plan;
    }

    Trust trust() {
        return trust;
    }

    Relation relation(RowId row) {
        return catalogue.relation(row.owner());
    }

    String origin(Stamp stamp) {
        return catalogue.peer(stamp.origin());
    }

    boolean isOwn(Stamp stamp) {
        return stamp.origin() == id;
    }

    /** The later of a fact's source and contributors; on a cycle, its source. */
    Stamp date(Relation table, Fact fact) {
        return fact.others().transactions().isEmpty() || catalogue.isOnCycle(table, fact.column())
                ? fact.source()
                : fact.source().max(fact.others().transactions().last());
    }

    int rank(Relation relation, Stamp stamp) {
        return trust.rank(relation.table().name(), origin(stamp));
    }

    int generalRank(Stamp stamp) {
        return trust.general().rank().getOrDefault(origin(stamp), 0);
    }

    /** Whether a rule may ask for the verdict on a fact in a table. */
    boolean mayTest(Statement statement) {
        Fact fact = statement.fact();
        return !fact.is(Fact.ERASURE)
                && (fact.is(Fact.STOPGAP)
                        || tested.getOrDefault(statement.row().owner(), Set.of())
                                .contains(fact.column()));
    }

    /** A fact, and the NULLs that it gives if it is an existence. */
    List<Statement> withNulls(Statement statement) {
        if (!statement.isExistence() || statement.fact().is(Fact.FAILED)) {
            return List.of(statement);
        }
        List<Statement> all = new ArrayList<>(List.of(statement));
        for (int column : plan.nullable().getOrDefault(relation(statement.row()), Set.of())) {
            all.add(statement.nullIn(column));
        }
        return all;
    }
}
