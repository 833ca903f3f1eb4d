package org.crosswalk.lab.reference;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosswalk.exchange.Ages;
import org.crosswalk.exchange.Contributors;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.OriginRow;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Carriers;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Offer;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.plan.Term;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;

/** Makes what one match of a rule gives. */
final class Firing {
    /**
     * A fact for the rule's target, or for an offer's own peer, and the placeholders that it introduces there.
     *
     * @param insertedIn for an existence that the rule gathers, the carrier's source
     */
    record Made(Statement statement, int depth, List<Value> introduced, Stamp insertedIn) {
        Made(Statement statement) {
            this(statement, 0, List.of(), Stamp.FIRST);
        }
    }

    private final Catalogue catalogue;
    private final Names names;
    private final Match match;
    private final Rule rule;
    private final Rule.Cell cell;
    private final Fact carrier;
    private final Value[] spelt;
    private final Value[] placed;

    Firing(Catalogue catalogue, Names names, Match match) {
        this.catalogue = catalogue;
        this.names = names;
        this.match = match;
        rule = match.rule();
        cell = match.cell();
        carrier = match.carrier();
        spelt = match.spelt();
        placed = match.placed();
    }

    List<Made> made() {
        Relation target = rule.target();
        return target == null ? offer() : head(target);
    }

    private List<Made> offer() {
        Optional<Value> id = evaluate(cell.term(), spelt);
        Optional<Value> name = evaluate(rule.key().getFirst(), placed);
        List<Made> binding = unify(id, name, carrier.source());
        if (carrier.is(Fact.FAILED | Fact.ERASURE) || binding.isEmpty()) {
            return List.of();
        }
        if (cell.column() == Offer.SOLE_BID) {
            return List.of(bid(name.orElseThrow(), id.orElseThrow()));
        }
        boolean isRenamed = cell.column() == Offer.SHARED_BID
                && id.orElseThrow() instanceof Value.Placeholder placeholder
                && Names.Sort.of(placeholder) == Names.Sort.NAMED
                && Term.slotsOf(rule.key()).stream().allMatch(slot -> spelt[slot].isReal());
        return isRenamed
                ? List.of(bid(name.orElseThrow(), id.orElseThrow()), bid(id.orElseThrow(), Entry.TRUE))
                : binding;
    }

    private Made bid(Value name, Value id) {
        return new Made(new Statement(RowId.alias(name), Fact.inAlias(cell.column(), id, carrier.source())));
    }

    private List<Made> head(Relation target) {
        boolean isUndecided = match.isUndecided();
        if (isUndecided
                && (cell.column() != Relation.EXISTS
                        || carrier.is(Fact.ERASURE)
                        || !rule.ifPlaceholder().isEmpty())) {
            return List.of();
        }
        boolean readsFailure = match.readings().anyMatch(read -> read.fact().is(Fact.FAILED));
        Optional<Value> value = readsFailure || isUndecided ? Optional.empty() : evaluate(cell.term(), spelt);
        boolean isNull = value.equals(Optional.of(Value.NULL));
        if ((isNull && carrier.is(Fact.STOPGAP)) || (carrier.is(Fact.ERASURE) && (isNull || value.isEmpty()))) {
            return List.of();
        }
        List<Optional<Value>> key = rule.key().stream()
                .map(term -> isUndecided && !term.slots().isEmpty() ? Optional.<Value>empty() : evaluate(term, spelt))
                .toList();
        Fact fact = fact(target, key, value);
        int depth = match.readings().mapToInt(Reading::depth).max().orElseThrow()
                + rule.toll().forMatch(spelt);
        if (!isWanted() || isStopped(target, fact, depth)) {
            return List.of();
        }

        List<Made> made = new ArrayList<>();
        List<Value> introduced = new ArrayList<>();
        for (int i = 0; i <= key.size() && !isUndecided; i++) {
            Term term = i < key.size() ? rule.key().get(i) : cell.term();
            Optional<Value> result = i < key.size() ? key.get(i) : value;
            if (!term.converts()) {
                result.filter(Names::isBindable).ifPresent(introduced::add);
            } else if (result.isPresent() && !Arrays.equals(spelt, placed)) {
                made.addAll(unify(result, evaluate(term, placed), fact.source()));
            }
        }
        RowId row = RowId.of(target, key.stream().map(this::inKey).toList());
        boolean isGathered = cell.column() == Relation.EXISTS && cell.sharing() == Rule.Sharing.ANY_SOURCE;
        made.add(new Made(new Statement(row, fact), depth, introduced, isGathered ? carrier.source() : Stamp.FIRST));
        return made;
    }

    private Fact fact(Relation target, List<Optional<Value>> key, Optional<Value> computed) {
        Value value = computed.orElseGet(() -> rule.failure(catalogue));
        boolean hasFailed = computed.isEmpty();
        if (cell.column() == Relation.EXISTS && !carrier.is(Fact.ERASURE)) {
            if (key.contains(Optional.<Value>empty()) || match.isUndecided()) {
                value = rule.failure(catalogue);
                hasFailed = true;
            } else if (key.contains(Optional.of(Value.NULL))) {
                value = Value.NULL;
                hasFailed = true;
            }
        }
        boolean gathers = cell.sharing() == Rule.Sharing.ANY_SOURCE;
        boolean restates = gathers && !carrier.is(Fact.PATCH);
        Stamp source = restates ? carrier.reference() : carrier.source();
        Carriers.Cycle cycle = cell.carriers().cycle();
        boolean isGuess = carrier.is(Fact.COMBINED) && cycle.withParts().contains(source.origin());
        int flags = (Statement.kindOf(carrier) & ~Fact.STOPGAP)
                | (cell.isDefault() || isGuess ? Fact.DEFAULT : 0)
                | (carrier.is(Fact.COMBINED) || cycle.combines() ? Fact.COMBINED : 0)
                | (cell.isStopgap() ? Fact.STOPGAP : 0)
                | (cell.term() instanceof Term.Computed ? 0 : Fact.INVENTED)
                | (hasFailed ? Fact.FAILED : 0)
                | (carrier.flags()
                        & (Fact.SHARED | Fact.RESTATED | Fact.RECALLED | Fact.MOVED | Fact.LOOKED_UP | Fact.STRAYED))
                | (rule.carries() == Rule.Carries.STRAY_PATCHES ? Fact.STRAYED : 0)
                | (cell.asksParent() && carrier.isUpdate() ? Fact.LOOKED_UP : 0)
                | (cell.sharing() == Rule.Sharing.NONE ? 0 : Fact.SHARED)
                | (gathers ? Fact.RESTATED : 0);
        boolean converts = cell.converts() || Ids.of(target.peer()) == source.origin();
        return new Fact(
                cell.column(),
                value,
                source,
                match.joinsPatch() ? Stamp.LAST : match.patched().reference(),
                flags,
                carrier.conversions() + (converts ? 1 : 0),
                0,
                restates || match.joinsPatch()
                        ? OriginRow.NONE
                        : rule.isCarriedByGuard(cell) && !carrier.is(Fact.PATCH)
                                ? OriginRow.MENTIONED
                                : match.patched().row(),
                match.contributors(restates),
                cell.column() == Relation.EXISTS ? carrier.ages().after(rule, cell) : Ages.NONE);
    }

    private boolean isWanted() {
        return rule.ifPlaceholder().isEmpty()
                || rule.ifPlaceholder().stream()
                        .anyMatch(term -> evaluate(term, spelt).orElse(Value.NULL) instanceof Value.Placeholder);
    }

    private boolean isStopped(Relation target, Fact fact, int depth) {
        int origin = fact.source().origin();
        boolean isEcho = (fact.column() == Relation.EXISTS || fact.is(Fact.STOPGAP))
                && depth > 0
                && rule.echoes().contains(origin);
        boolean returnsErasure = fact.is(Fact.ERASURE)
                && Ids.of(target.peer()) == origin
                && !rule.body().atoms().getFirst().relation().peer().equals(target.peer());
        boolean retraces = Ids.of(target.peer()) != origin
                && carrier.hasStrayedTo(rule.tableOf(cell).id());
        return isEcho
                || returnsErasure
                || (cell.carriers().cycle().stopped().contains(origin) && !retraces)
                || depth > Rule.MAX_DEPTH
                || fact.conversions() > Fact.MAX_CONVERSIONS
                || Streams.concat(Stream.of(origin), fact.others().suspects().stream(), match.suspectGuards())
                        .anyMatch(each -> each == Contributors.keptFrom(Ids.of(target.peer()))
                                || catalogue
                                        .network()
                                        .peer(target.peer())
                                        .trust()
                                        .distrusts(target.table().name(), catalogue.peer(each)));
    }

    private Value inKey(Optional<Value> computed) {
        return computed.filter(value -> !(value instanceof Value.Null))
                .orElseGet(() -> names.name(
                        Names.Sort.LOOSE,
                        rule.id(),
                        Term.slotsOf(rule.key()).stream()
                                .map(slot -> spelt[slot])
                                .toList()));
    }

    static List<Made> unify(Optional<Value> one, Optional<Value> other, Stamp source) {
        if (one.isEmpty() || other.isEmpty() || one.equals(other)) {
            return List.of();
        }
        boolean isLower = Winners.lower(one.get(), other.get()) < 0;
        Value lower = isLower ? one.get() : other.get();
        Value higher = isLower ? other.get() : one.get();
        // Whatever is lower than a bindable placeholder is real or bindable.
        return Names.isBindable(higher) ? List.of(new Made(Statement.binding(higher, lower, source))) : List.of();
    }

    /** Empty if the term cannot be computed. */
    private Optional<Value> evaluate(Term term, Value[] slots) {
        try {
            return Optional.of(term.evaluate(slots, names));
        } catch (ValueException _) {
            return Optional.empty();
        }
    }
}
