package org.crosswalk.core.admission.waiting;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.program.Atoms;
import org.crosswalk.core.replay.Change;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Value;

/** Finds the row of this peer that one of its changes was made from, if the key of the change names it. */
final class SourceRow {
    private final Plan plan;
    private final Tables tables;
    private final Map<Expression, Value> known = new HashMap<>();

    private SourceRow(Plan plan, Tables tables) {
        this.plan = plan;
        this.tables = tables;
    }

    static Optional<Image> of(Plan plan, Tables tables, Change change) {
        return new SourceRow(plan, tables)
                .find(plan.head(change.head), change.key)
                .filter(row -> row.life().births().has(change.body.birth()));
    }

    private Optional<Image> find(Head head, Value[] key) {
        for (int place = 0; place < Math.min(key.length, head.key.size()); place++) {
            if (head.terms.get(head.key.get(place)) instanceof Expression.Variable variable) {
                known.put(variable, key[place]);
            }
        }
        head.mapping.body().forEach(this::lookUpId);
        Atom driver = head.mapping.body().stream()
                .filter(head::isDrivenBy)
                .findFirst()
                .orElseThrow();
        return values(driver, driver.table().key())
                .map(values -> tables.row(plan.rel(driver.table().name()), values));
    }

    private void lookUpId(Atom atom) {
        Rel rel = plan.rel(atom.table().name());
        if (Atoms.term(atom, rel.key[0]) instanceof Expression.Variable id) {
            for (List<Integer> unique : atom.table().uniques()) {
                values(atom, unique.stream().sorted().toList()).stream()
                        .flatMap(values -> tables.find(rel.access(unique), values).stream())
                        .forEach(row -> known.putIfAbsent(id, row.values()[rel.key[0]]));
            }
        }
    }

    private Optional<List<Value>> values(Atom atom, List<Integer> columns) {
        List<Value> values = columns.stream()
                .map(column -> known.get(Atoms.term(atom, column)))
                .filter(Objects::nonNull)
                .toList();
        return values.size() == columns.size() ? Optional.of(values) : Optional.empty();
    }
}
