package org.crosswalk.exchange;

import static org.crosswalk.plan.Relation.EXISTS;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Kinship;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.plan.Term;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;
import org.jspecify.annotations.Nullable;

/** Fills in the head of a rule: the key of its row, and the entry of each cell. */
final class Conclusions {
    /** {@code failure} is the value of the failed existence entry if the key could not be filled. */
    record Key(RowId row, @Nullable Value failure) {}

    private final Catalogue catalogue;
    private final Names names;
    private final Policy policy;
    private final Stops stops;

    Conclusions(Catalogue catalogue, Names names, Policy policy, Stops stops) {
        this.catalogue = catalogue;
        this.names = names;
        this.policy = policy;
        this.stops = stops;
    }

    Kinship kinship() {
        return policy.kinship();
    }

    /** Whether a rule for a placeholder parent has a placeholder to make one for. */
    boolean isWanted(Rule rule, Value[] slots) {
        for (Term term : rule.ifPlaceholder()) {
            if (evaluate(term, slots) instanceof Value.Placeholder) {
                return true;
            }
        }
        return rule.ifPlaceholder().isEmpty();
    }

    Key key(Rule rule, Value[] slots) {
        List<Value> key = new ArrayList<>(rule.key().size());
        Value failure = null;
        for (Term term : rule.key()) {
            Value value = evaluate(term, slots);
            if (value == null || value instanceof Value.Null) {
                failure = value == null ? rule.failure(catalogue) : failure == null ? Value.NULL : failure;
                value = names.name(
                        Names.Sort.LOOSE,
                        rule.id(),
                        Term.slotsOf(rule.key()).stream().map(s -> slots[s]).toList());
            }
            key.add(value);
        }
        Relation target = rule.target();
        return new Key(target == null ? RowId.alias(key.getFirst()) : RowId.of(target, key), failure);
    }

    /** The entry that these passes give, the first of which is the carrier; null if they give none. */
    @Nullable
    Entry entry(Rule rule, Rule.Cell cell, Key key, List<Pass> passes, Value[] slots) {
        Entry carrier = passes.getFirst().entry();
        Relation target = rule.target();
        if (target == null) {
            Value id = cell.term().evaluate(slots, names);
            boolean offers = carrier.kind() == Entry.Kind.VALUE
                    && key.failure() == null
                    && !key.row().key().contains(id);
            return offers ? Aliases.binding(id, carrier) : null;
        }
        if (policy.distrusts(target, carrier.source())) {
            return null;
        }
        int depth = 0;
        boolean readsFailure = false;
        for (Pass pass : passes) {
            depth = Math.max(depth, pass.entry().depth() + rule.toll().forMatch(slots));
            readsFailure |= pass.entry().kind() == Entry.Kind.FAILED;
        }
        Value value = readsFailure ? null : evaluate(cell.term(), slots);
        Entry.Kind kind = carrier.kind() == Entry.Kind.VALUE && cell.isDefault() ? Entry.Kind.DEFAULT : carrier.kind();
        if (value instanceof Value.Null || (value == null && carrier.isMarker())) {
            return null;
        }
        if (cell.column() == EXISTS && key.failure() != null && !carrier.isMarker()) {
            kind = Entry.Kind.FAILED;
            value = key.failure();
        } else if (value == null) {
            kind = Entry.Kind.FAILED;
            value = rule.failure(catalogue);
        }
        boolean sharesMore = cell.sharing().compareTo(carrier.sharing()) > 0;
        // What a transaction derives at its own origin must not beat what it wrote there.
        boolean comesHome = target.peer().equals(catalogue.peer(carrier.source().origin()));
        boolean converts = cell.converts()
                || sharesMore
                || comesHome
                || (carrier.column() != EXISTS && !value.equals(carrier.value()));
        int conversions = carrier.conversions() + (converts ? 1 : 0);
        boolean isEcho = cell.column() == EXISTS
                && depth > 0
                && rule.echoes().contains(carrier.source().origin());
        if (isEcho || depth > Rule.MAX_DEPTH || conversions > Entry.MAX_CONVERSIONS) {
            stops.add(rule.mapping());
            return null;
        }
        Rule.Sharing sharing = sharesMore ? cell.sharing() : carrier.sharing();
        return new Entry(
                cell.column(),
                kind,
                value,
                carrier.source(),
                carrier.target(),
                conversions,
                depth,
                carrier.patch(),
                sharing);
    }

    private @Nullable Value evaluate(Term term, Value[] slots) {
        try {
            return term.evaluate(slots, names);
        } catch (ValueException e) {
            return null;
        }
    }
}
