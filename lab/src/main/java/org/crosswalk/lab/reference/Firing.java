package org.crosswalk.lab.reference;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.plan.Term;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;

/** Makes the entry that one match of a rule gives, if it gives one. */
record Firing(Catalogue catalogue, Names names, Rule rule, Match match) {
    Optional<Fact> offer() {
        Optional<Value> value = evaluate(match.cell().term());
        return evaluate(rule.key().getFirst())
                .filter(key -> !(key instanceof Value.Null) && match.carrier().kind() == Entry.Kind.VALUE)
                .filter(key -> value.isPresent() && !value.get().equals(key))
                .flatMap(key -> Fact.binding(key, value.orElseThrow(), match.carrier()));
    }

    Optional<Fact> head(Relation target) {
        Entry carrier = match.carrier();
        boolean isErase = carrier.kind() == Entry.Kind.ERASE;
        boolean isExistence = match.cell().column() == Relation.EXISTS;
        String origin = catalogue.peer(carrier.source().origin());
        if (!isWanted()
                || (isErase && carrier.column() == Relation.EXISTS && !(isExistence && rule.erases()))
                || catalogue
                        .network()
                        .peer(target.peer())
                        .trust()
                        .distrusts(target.table().name(), origin)) {
            return Optional.empty();
        }
        List<Optional<Value>> key = rule.key().stream().map(this::evaluate).toList();
        RowId row = RowId.of(target, key.stream().map(this::inKey).toList());
        Optional<Value> value = match.read().stream().anyMatch(entry -> entry.kind() == Entry.Kind.FAILED)
                ? Optional.empty()
                : evaluate(match.cell().term());

        if (isExistence && !isErase && key.contains(Optional.<Value>empty())) {
            return made(row, Entry.Kind.FAILED, rule.failure(catalogue));
        } else if (isExistence && !isErase && key.contains(Optional.of(Value.NULL))) {
            return made(row, Entry.Kind.FAILED, Value.NULL);
        } else if (value.isEmpty()) {
            return isErase ? Optional.empty() : made(row, Entry.Kind.FAILED, rule.failure(catalogue));
        } else if (value.get() instanceof Value.Null) {
            return Optional.empty();
        } else if (isErase) {
            return made(row, Entry.Kind.ERASE, value.get());
        }
        boolean isDefault = match.cell().isDefault() || carrier.kind() == Entry.Kind.DEFAULT;
        return made(row, isDefault ? Entry.Kind.DEFAULT : Entry.Kind.VALUE, value.get());
    }

    private boolean isWanted() {
        return rule.ifPlaceholder().isEmpty()
                || rule.ifPlaceholder().stream()
                        .anyMatch(term -> evaluate(term).orElse(null) instanceof Value.Placeholder);
    }

    private Value inKey(Optional<Value> computed) {
        return computed.filter(value -> !(value instanceof Value.Null))
                .orElseGet(() -> names.name(Names.Sort.LOOSE, rule.id(), match.valuesOf(Term.slotsOf(rule.key()))));
    }

    private Optional<Fact> made(RowId row, Entry.Kind kind, Value value) {
        Entry carrier = match.carrier();
        Rule.Cell cell = match.cell();
        boolean sharingRose = cell.sharing().compareTo(carrier.sharing()) > 0;
        boolean converted = cell.converts()
                || sharingRose
                || Ids.of(Objects.requireNonNull(rule.target()).peer())
                        == carrier.source().origin()
                || (carrier.column() != Relation.EXISTS && !carrier.value().equals(value));
        int conversions = carrier.conversions() + (converted ? 1 : 0);
        int depth = match.read().stream().mapToInt(Entry::depth).max().orElseThrow()
                + rule.toll().forMatch(match.values());
        boolean isEcho = cell.column() == Relation.EXISTS
                && depth > 0
                && rule.echoes().contains(carrier.source().origin());
        if (isEcho || depth > Rule.MAX_DEPTH || conversions > Entry.MAX_CONVERSIONS) {
            return Optional.empty();
        }
        Rule.Sharing sharing = sharingRose ? cell.sharing() : carrier.sharing();
        return Optional.of(new Fact(
                row,
                new Entry(
                        cell.column(),
                        kind,
                        value,
                        carrier.source(),
                        carrier.target(),
                        conversions,
                        depth,
                        carrier.patch(),
                        sharing)));
    }

    /** Empty if the term cannot be computed. */
    private Optional<Value> evaluate(Term term) {
        try {
            return Optional.of(term.evaluate(match.values(), names));
        } catch (ValueException _) {
            return Optional.empty();
        }
    }
}
