package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.crosswalk.network.Mapping;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Guard;
import org.crosswalk.plan.Identifier;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/**
 * Tells each neighbour the tags of the subjects for which a guard lets rows through to it. A scout is a delivery with no
 * content, so it has arrived once the transaction that opened the guard is sealed. It is never taken back.
 */
final class Scouts {
    /** The owner of a scout's row: whether it stops at the neighbour, or goes to every peer. */
    private static final int NEAR = 0;

    private static final int EVERYWHERE = 1;

    private final Catalogue catalogue;
    private final Rows rows;
    private final Sightings sightings;
    private final List<Integer> neighbours;
    /** By the guard's table, and by its register's. */
    private final Map<Relation, Set<Watch>> watches = new HashMap<>();
    /** The column in which this peer's own routing rows, or their register, name a subject. */
    private final Map<Relation, Integer> routed = new HashMap<>();

    private final List<Identifier> identifiers;

    Scouts(String self, Exchange.Parts parts, List<Identifier> identifiers, Sightings sightings) {
        this.sightings = sightings;
        this.identifiers = identifiers.stream()
                .filter(identifier -> identifier.columns().size() == 1)
                .toList();
        rows = parts.rows();
        catalogue = parts.catalogue();
        neighbours = catalogue.network().neighbours(self).stream().map(Ids::of).toList();
        for (Mapping mapping : catalogue.network().mappings()) {
            Guard guard = mapping.source().equals(self) && !mapping.target().equals(self)
                    ? Guard.of(mapping, catalogue)
                    : null;
            if (guard != null) {
                Watch watch = Watch.of(Ids.of(mapping.target()), guard);
                watches.computeIfAbsent(watch.table(), _ -> new LinkedHashSet<>())
                        .add(watch);
                watches.computeIfAbsent(watch.naming(), _ -> new LinkedHashSet<>())
                        .add(watch);
                if (watch.deciding() == Relation.EXISTS) {
                    routed.put(watch.naming(), watch.column());
                }
            }
        }
    }

    /** Sends the scouts that are due because a table's row has gained the picks after this count. */
    void follow(Row row, long known, Mail mail) {
        Relation table = catalogue.relation(row.id.owner());
        for (Watch watch : watches.getOrDefault(table, Set.of())) {
            if (table == watch.table() && hasGained(table, row, known, watch.deciding())) {
                send(watch, row, mail);
            } else if (table != watch.table() && hasGained(table, row, known, watch.column())) {
                send(watch, rows.get(watch.rowFor(row.id.key().getFirst())), mail);
            }
        }
        followSubjects(table, row, known, mail);
    }

    private void followSubjects(Relation table, Row row, long known, Mail mail) {
        // A routing row that is here may yet get to a neighbour, and open the way back.
        Integer naming = routed.get(table);
        if (naming != null && hasGained(table, row, known, naming)) {
            values(table, row, naming).forEach(sightings::noteSubject);
        }
        for (Identifier identifier : identifiers) {
            int column = identifier.columns().getFirst();
            if (identifier.relation() == table && hasGained(table, row, known, column)) {
                followRenaming(table, row, column, mail);
            }
        }
    }

    /** Notes again what a row says of subjects. The scouts of its guards go with an inventory. */
    void reconsider(Row row, Mail mail) {
        followSubjects(catalogue.relation(row.id.owner()), row, -1, mail);
    }

    /** Sends some neighbours the scouts of a row again. */
    void resend(Row row, IntPredicate isChosen, Mail mail) {
        watches.getOrDefault(catalogue.relation(row.id.owner()), Set.of()).stream()
                .filter(watch -> watch.table().id() == row.id.owner() && isChosen.test(watch.neighbour()))
                .forEach(watch -> send(watch, row, mail));
    }

    /** The scouts that have gone to every peer. */
    List<Delivery> renamed() {
        List<Delivery> all = new ArrayList<>();
        sightings.forEachRenamed(tag -> all.add(new Delivery(scout(EVERYWHERE, tag))));
        return all;
    }

    void hear(RowId scout, Mail mail) {
        int tag = (int) ((Value.Int) scout.key().getFirst()).value();
        sightings.noteScout(tag);
        if (scout.owner() == EVERYWHERE && sightings.noteRenamed(tag)) {
            neighbours.forEach(neighbour -> mail.to(neighbour, scout));
        }
    }

    private void send(Watch watch, Row row, Mail mail) {
        if (watch.isOpenedBy(row)) {
            Row naming = watch.naming() == watch.table()
                    ? row
                    : rows.get(RowId.of(watch.naming(), List.of(row.id.key().get(watch.position()))));
            values(watch.naming(), naming, watch.column())
                    .forEach(subject -> mail.to(watch.neighbour(), scout(NEAR, sightings.tag(subject))));
        }
    }

    /** What comes here for a subject under one name may leave under the other, which no peer could work out. */
    private void followRenaming(Relation table, Row row, int column, Mail mail) {
        List<Value> spellings = values(table, row, column);
        if (spellings.size() > 1 && row.derivations.stream().anyMatch(any -> any.route.length > 0)) {
            spellings.forEach(value -> hear(scout(EVERYWHERE, sightings.tag(value)), mail));
        }
    }

    private static RowId scout(int range, int tag) {
        return new RowId(RowId.Kind.SCOUT, range, List.of(new Value.Int(tag)));
    }

    /** A key column comes with the row's existence. */
    private static boolean hasGained(Relation table, Row row, long known, int column) {
        int cell = table.keyPosition(column) < 0 ? column : Relation.EXISTS;
        for (int i = 0; i < row.derivations.size(); i++) {
            if (row.derivations.get(i).pickedAt > known
                    && row.derivations.get(i).isPickedFor(cell)) {
                return true;
            }
        }
        return false;
    }

    /** The real ones, winners and losers alike, since a loser may win later. */
    private static List<Value> values(Relation table, Row row, int column) {
        Stream<Value> all = table.keyPosition(column) >= 0
                ? Stream.of(row.id.key().get(table.keyPosition(column)))
                : row.derivations.stream()
                        .filter(derivation -> derivation.isPickedFor(column))
                        .map(derivation -> derivation.value);
        return all.filter(Value::isReal).distinct().toList();
    }
}
