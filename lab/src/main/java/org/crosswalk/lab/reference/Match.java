package org.crosswalk.lab.reference;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.exchange.Contributors;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.OriginRow;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Body;
import org.crosswalk.plan.Carriers;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Type;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * One way to meet the reads of one cell of a rule, or the first few of them.
 *
 * @param met for each read the fact that meets it, or null if the read is left out
 * @param slots the placed values
 * @param suspects the origins that any peer distrusts
 */
record Match(
        Rule rule, Rule.Cell cell, List<@Nullable Reading> met, List<@Nullable Value> slots, Set<Integer> suspects) {
    /** Tries every choice of facts in the given row of each atom, but only one of those that look the same. */
    static List<Match> all(Rule rule, List<Row> rows, Set<Integer> suspects, Budget budget) {
        Body body = rule.body();
        List<@Nullable Value> slots = new ArrayList<>(body.constants());
        for (int i = 0; i < rows.size(); i++) {
            Body.Atom atom = body.atoms().get(i);
            for (int position = 0; position < atom.key().size(); position++) {
                Type type = atom.relation().type(atom.relation().table().key().get(position));
                if (!bind(
                        body,
                        slots,
                        atom.key().get(position),
                        type,
                        rows.get(i).key().get(position))) {
                    return List.of();
                }
            }
        }
        List<Match> found = new ArrayList<>();
        for (Rule.Cell cell : rule.cells()) {
            new Match(rule, cell, List.of(), slots, suspects).complete(rows, budget, found);
        }
        return found;
    }

    Fact carrier() {
        return Objects.requireNonNull(met.getFirst()).fact();
    }

    /** Whether it carries a patch from a row that the head row does not stand for. */
    boolean joinsPatch() {
        return carrier().is(Fact.PATCH) && !carrier().is(Fact.ERASURE) && rule.isJoinedIn(cell);
    }

    /** The fact that gives the new one its reference and origin row: the recalled existence of the head's row, or the carrier. */
    Fact patched() {
        Rule.Read existence = new Rule.Read(rule.driver(), Relation.EXISTS, -1);
        return cell.recalled().contains(existence)
                ? Objects.requireNonNull(met.get(cell.reads().indexOf(existence)))
                        .fact()
                : carrier();
    }

    /** Whether a condition cannot be computed. */
    boolean isUndecided() {
        return conditions().anyMatch(Optional::isEmpty);
    }

    /** Who has had a part in the new fact besides the carrier's source. */
    Contributors contributors(boolean restates) {
        Set<Stamp> transactions = new HashSet<>(carrier().others().transactions());
        Set<Integer> origins = new HashSet<>(carrier().others().suspects());
        added(part -> part != Rule.Part.GUARD).forEach(more -> {
            transactions.addAll(more.transactions());
            origins.addAll(more.suspects());
        });
        if (rule.standsIn(cell)) {
            origins.add(Contributors.keptFrom(carrier().source().origin()));
        }
        transactions.remove(carrier().source());
        origins.remove(carrier().source().origin());
        return Contributors.of(restates ? Set.of() : transactions, origins);
    }

    /** The origins that any peer distrusts among those of the rows that let it through. */
    Stream<Integer> suspectGuards() {
        return added(part -> part == Rule.Part.GUARD).flatMap(more -> more.suspects().stream());
    }

    private Stream<Contributors> added(Predicate<Rule.Part> isMeant) {
        return Streams.zip(
                cell.reads().stream(),
                met.stream(),
                (read, reading) -> reading != null && isMeant.test(rule.partOf(cell, read))
                        ? adds(read, reading.fact())
                        : Contributors.NONE);
    }

    private Contributors adds(Rule.Read read, Fact fact) {
        Rule.Part part = rule.partOf(cell, read);
        if (part == Rule.Part.NONE) {
            return Contributors.NONE;
        } else if (fact.is(Fact.DEFAULT | Fact.STOPGAP) && !fact.is(Fact.RECALLED)) {
            return Contributors.of(Set.of(), fact.others().suspects());
        }
        return Contributors.of(
                part == Rule.Part.OPERAND && !fact.is(Fact.RESTATED | Fact.RECALLED)
                        ? Sets.union(fact.others().transactions(), Set.of(fact.source()))
                        : Set.of(),
                Sets.union(
                        fact.others().suspects(),
                        Sets.intersection(Set.of(fact.enteredIn().origin()), suspects)));
    }

    Stream<Reading> readings() {
        return met.stream().filter(Objects::nonNull);
    }

    Value[] placed() {
        return slots.toArray(new Value[0]);
    }

    /** The slots as they are spelt by the first atom that has them, the carrier's first. */
    Value[] spelt() {
        Value[] spelt = new Value[slots.size()];
        spell(cell.carrier().atom(), spelt);
        for (int atom = 0; atom < rule.body().atoms().size(); atom++) {
            spell(atom, spelt);
        }
        return spelt;
    }

    private void spell(int atom, Value[] spelt) {
        int spellsKey =
                atom == cell.carrier().atom() ? 0 : cell.reads().indexOf(new Rule.Read(atom, Relation.EXISTS, -1));
        List<Value> key = spellsKey < 0
                ? List.of()
                : Objects.requireNonNull(met.get(spellsKey))
                        .placement()
                        .statement()
                        .row()
                        .key();
        for (int position = 0; position < key.size(); position++) {
            spell(rule.body().atoms().get(atom).key().get(position), key.get(position), spelt);
        }
        for (int i = 0; i < met.size(); i++) {
            Rule.Read read = cell.reads().get(i);
            if (read.atom() == atom && read.column() != Relation.EXISTS) {
                spell(read.slot(), Objects.requireNonNull(met.get(i)).fact().value(), spelt);
            }
        }
    }

    /** Any value but a placeholder is placed as it is spelt, and the slot has it in the slot's type. */
    private void spell(int slot, Value value, Value[] spelt) {
        if (spelt[slot] == null) {
            spelt[slot] = value instanceof Value.Placeholder ? value : Objects.requireNonNull(slots.get(slot));
        }
    }

    private void complete(List<Row> rows, Budget budget, List<Match> found) {
        if (met.size() == cell.reads().size()) {
            if (isCarriedByLatestInput() && conditions().allMatch(truth -> truth.orElse(true))) {
                found.add(this);
            }
            return;
        }
        Rule.Read read = cell.reads().get(met.size());
        if (!met.isEmpty()
                && carrier().is(Fact.PATCH)
                && !joinsPatch()
                && read.column() == Relation.EXISTS
                && read.atom() == cell.carrier().atom()) {
            with(null, slots).complete(rows, budget, found);
            return;
        }
        Set<Reading.Look> tried = new HashSet<>();
        for (Reading reading : rows.get(read.atom()).readings()) {
            if (reading.fact().column() == read.column()
                    && mayMeet(read, reading)
                    && (met.isEmpty()
                            || tried.add(
                                    reading.look(cell.carriers().inputs().size() > 1, adds(read, reading.fact()))))) {
                budget.spend(1);
                List<@Nullable Value> bound = new ArrayList<>(slots);
                if (read.column() == Relation.EXISTS || bind(read, reading.placement(), bound)) {
                    with(reading, bound).complete(rows, budget, found);
                }
            }
        }
    }

    private boolean isCarriedByLatestInput() {
        List<Carriers.Input> inputs = cell.carriers().inputs();
        if (inputs.size() == 1 || carrier().is(Fact.ERASURE)) {
            return true;
        }
        boolean haveReturned = inputs.stream()
                .filter(input -> input.role() == Carriers.Role.ALWAYS)
                .allMatch(input -> cell.carriers()
                        .cycle()
                        .returning()
                        .contains((cell.recalled().contains(input.read())
                                        ? ageOf(input).reference()
                                        : ageOf(input).source())
                                .origin()));
        boolean isAskedByName = inputs.stream()
                .anyMatch(input ->
                        input.role() == Carriers.Role.ALWAYS && ageOf(input).isByName());
        return inputs.stream()
                .filter(input -> switch (input.role()) {
                    case ALWAYS -> true;
                    case CHOOSER ->
                        ageOf(input).isUpdate()
                                && !cell.carriers()
                                        .cycle()
                                        .flat()
                                        .contains(ageOf(input).table());
                    case ADDED -> haveReturned;
                    case ANSWER -> isAskedByName && ageOf(input).isCorrection();
                    case NAME ->
                        isAskedByName
                                && ageOf(input).isCorrection()
                                && !ageOf(input).isRestated();
                })
                .sorted(Comparator.comparing(this::ageOf, Reading.Age.LATEST_FIRST))
                .findFirst()
                .orElseThrow()
                .read()
                .equals(cell.carrier());
    }

    private Reading.Age ageOf(Carriers.Input input) {
        return Objects.requireNonNull(met.get(cell.reads().indexOf(input.read())))
                .age();
    }

    private boolean mayMeet(Rule.Read read, Reading reading) {
        Fact fact = reading.fact();
        boolean isCarrier = met.isEmpty();
        boolean isOfExistence = read.column() == Relation.EXISTS;
        if (fact.is(Fact.RECALLED) != cell.recalled().contains(read)) {
            return false;
        } else if (isCarrier ? !isCarried(fact) : fact.is(Fact.RECALLED) && !isRecalledForCarrier(fact)) {
            return false;
        } else if (!isCarrier
                && carrier().is(Fact.ERASURE)
                && !fact.is(Fact.RECALLED)
                && fact.isLaterThan(carrier().source())) {
            return false;
        } else if (fact.is(Fact.ERASURE)) {
            return isCarrier
                    ? !isOfExistence || (cell.column() == Relation.EXISTS && rule.erases())
                    : isOfExistence && (carrier().is(Fact.ERASURE) || fact.is(Fact.RECALLED));
        } else if (isOfExistence) {
            boolean isOfPatchedRow = !isCarrier
                    && (joinsPatch() || carrier().is(Fact.OWN_UPDATE))
                    && read.atom() == cell.carrier().atom();
            return isCarrier || (!fact.is(Fact.FAILED) && (!isOfPatchedRow || Winners.belongs(carrier(), fact)));
        }
        return reading.passes() || !(rule.tests(cell, read) || fact.is(Fact.STOPGAP));
    }

    private boolean isCarried(Fact fact) {
        boolean isPatch = fact.is(Fact.PATCH) && !fact.is(Fact.ERASURE);
        return switch (rule.carries()) {
            case ALL -> true;
            case PATCHES, PATCHES_WITH_CHILDREN -> isPatch;
            case PATCHES_OF_PARENTS -> isPatch && OriginRow.isKnown(fact.row()) && !returnsToOrigin(fact);
            case STRAY_PATCHES ->
                fact.is(Fact.PATCH)
                        && OriginRow.table(fact.row())
                                == Objects.requireNonNull(rule.target()).id();
            case OWN_ROWS ->
                (fact.is(Fact.UNDER_DERIVED_PARENT) && !fact.isOverriding())
                        || (!cell.recalled().isEmpty()
                                && fact.isOfOwnRowAt(Ids.of(rule.body()
                                        .atoms()
                                        .getFirst()
                                        .relation()
                                        .peer())));
            case RECOLLECTIONS -> fact.is(Fact.RECALLED) && !fact.isRecalledWhileCurrent();
        };
    }

    private boolean returnsToOrigin(Fact fact) {
        String target = Objects.requireNonNull(rule.target()).peer();
        return Ids.of(target) == fact.source().origin()
                && !rule.body().atoms().getFirst().relation().peer().equals(target);
    }

    private boolean isRecalledForCarrier(Fact recalled) {
        return (!rule.carries().needsOwnRecollections()
                        || (recalled.reference().compareTo(carrier().source()) <= 0
                                && carrier().source().compareTo(recalled.source()) <= 0))
                && (!rule.carries().needsCurrentValues() || recalled.isRecalledWhileCurrent());
    }

    private boolean bind(Rule.Read read, Placement placement, List<@Nullable Value> bound) {
        if (placement.is(Fact.FAILED)) {
            bound.set(read.slot(), placement.value());
            return !rule.structural().get(read.slot());
        }
        Type type = rule.body().atoms().get(read.atom()).relation().type(read.column());
        return bind(rule.body(), bound, read.slot(), type, placement.value());
    }

    /** Puts the value of a column of this type in a slot, and says whether the two agree. */
    private static boolean bind(Body body, List<@Nullable Value> slots, int slot, Type type, Value value) {
        Type wanted = Objects.requireNonNull(body.type(slot));
        Value fitted;
        try {
            fitted = wanted.equals(type) ? value : wanted.fit(value);
        } catch (ValueException _) {
            return false;
        }
        Value earlier = slots.set(slot, fitted);
        return Values.compare(fitted, value) == 0
                && !(value instanceof Value.Null && body.isJoined(slot))
                && (earlier == null || earlier.equals(fitted));
    }

    /** Whether each is true, or nothing if it cannot be computed. */
    private Stream<Optional<Boolean>> conditions() {
        return rule.body().conditions().stream().map(condition -> {
            try {
                return Optional.of(condition.evaluate(placed()).equals(Entry.TRUE));
            } catch (ValueException _) {
                return Optional.empty();
            }
        });
    }

    private Match with(@Nullable Reading next, List<@Nullable Value> bound) {
        List<@Nullable Reading> longer = new ArrayList<>(met);
        longer.add(next);
        return new Match(rule, cell, longer, bound, suspects);
    }
}
