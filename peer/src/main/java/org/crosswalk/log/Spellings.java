package org.crosswalk.log;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Inspection;
import org.crosswalk.admission.Reference;
import org.crosswalk.admission.Slot;
import org.crosswalk.admission.Spell;
import org.crosswalk.admission.Tables;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.RowId;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Identifier;
import org.crosswalk.plan.InventedParents;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * Finds the placeholder under which an edit is logged. A row may show under the name that any peer's UNIQUE rule gives it, and
 * loses that name with its address or its code. The one that it came with stays, unless it is a child's, which may move to another parent.
 */
record Spellings(Tables tables, Admission admission, Catalogue catalogue, List<Identifier> merging, Names names) {
    /** Those of the value that a visible row shows in a key column, the lowest first. */
    List<Value> of(RowId row, int position) {
        Value shown = row.key().get(position);
        if (!Names.isBindable(shown)) {
            return List.of(shown);
        }
        Map<Value, Value> named = ofChildren(row, position);
        List<Value> spelt = admission.inspect(row).seen().stream()
                .filter(spell -> spell.column() == Relation.EXISTS)
                .map(spell -> spell.spelt().key().get(position))
                .map(own -> named.getOrDefault(own, own))
                .distinct()
                .sorted(Values::compare)
                .toList();
        return spelt.isEmpty() || spelt.contains(shown) ? List.of(shown) : spelt;
    }

    /**
     * The placeholders that children have brought for a row, each with the name that makes them one. Where a course's code may be
     * NULL, each exam has its own for the course.
     */
    Map<Value, Value> ofChildren(RowId row, int position) {
        Inspection inspection = admission.inspect(row);
        Map<Value, Value> named = new LinkedHashMap<>();
        name(tables.relation(row), position, inspection)
                .ifPresent(name -> inspection.seen().stream()
                        .filter(spell -> spell.column() == Relation.EXISTS
                                && Policy.isLinked(spell.spelt().key().get(position)))
                        .filter(spell -> spell.derivation().route().stream()
                                .map(catalogue::mapping)
                                .anyMatch(InventedParents::areIn))
                        .forEach(spell -> named.put(spell.spelt().key().get(position), name)));
        return named;
    }

    /** The name that a row has by real values which it has come with. */
    private Optional<Value> name(Relation table, int position, Inspection row) {
        List<Value> values = row.values();
        return values == null
                ? Optional.empty()
                : merging.stream()
                        .filter(rule -> rule.relation().equals(table) && table.keyPosition(rule.id()) == position)
                        .filter(rule -> rule.columns().stream()
                                .allMatch(column -> values.get(column).isReal() && !isPatchedHere(row.shown(column))))
                        .findFirst()
                        .map(rule ->
                                names.name(Names.Sort.NAMED, rule.role(), Relation.project(values, rule.columns())));
    }

    private static boolean isPatchedHere(@Nullable Spell shown) {
        return shown != null && shown.isEnteredHere() && shown.fact().is(Fact.PATCH);
    }

    /** Notes how the parents that a draft refers to are spelt. */
    void respell(Draft draft) {
        for (Reference reference : tables.toParents(draft.relation)) {
            Slot parent = reference.parentOf(draft.after);
            for (int i = 0;
                    parent != null && parent.isKey() && i < parent.values().size();
                    i++) {
                Value spelt =
                        of(RowId.of(parent.relation(), parent.values()), i).getFirst();
                if (!spelt.equals(parent.values().get(i))) {
                    draft.spellings.put(parent.values().get(i), spelt);
                }
            }
        }
    }
}
