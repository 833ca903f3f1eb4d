package org.crosswalk.exchange;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.network.Mapping;
import org.crosswalk.plan.Body;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Guard;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Join;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.plan.RuleText;
import org.crosswalk.plan.Term;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Type;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/** The rules of one mapping, or one offer, compiled into flat arrays. They share a body, and so one join. */
final class Program {
    /**
     * One read of a cell.
     *
     * @param list where the candidates for it are kept during a match
     * @param isStructural whether it decides the head's row, so that all cells of that rest on it
     * @param spelling the positions of its atom's key whose spelling reaches the head, as bits
     * @param spellsValue whether that of its value does
     * @param namesHolder whether the entry that it starts from decides where a gathered head is kept
     * @param input its place among the inputs that may carry the value, or -1 unless it is one of several
     */
    record Read(
            int atom,
            int column,
            int slot,
            boolean tests,
            boolean isStructural,
            int list,
            int spelling,
            boolean spellsValue,
            boolean namesHolder,
            int input,
            Rule.Part part,
            boolean recalls) {}

    /** What the conditions say of a match. */
    enum Outcome {
        HOLDS,
        REJECTS,
        /** One cannot be computed, and no other rejects it. */
        FAILS
    }

    /** One cell of a head. Children are read before parents, so that the derivations which they bring can be preferred. */
    static final class Cell {
        final Rule.Cell rule;
        final Read[] reads;
        final int carrier;

        /** The kind and sharing that it adds. */
        final int flags;

        final boolean copies;
        final boolean isCarriedByGuard;
        final boolean asksParent;

        Cell(Rule.Cell rule, Read[] reads, int carrier, boolean isCarriedByGuard) {
            this.isCarriedByGuard = isCarriedByGuard;
            this.rule = rule;
            this.reads = reads;
            this.carrier = carrier;
            copies = !rule.term().converts();
            asksParent = rule.asksParent();
            flags = (rule.isDefault() ? Fact.DEFAULT : 0)
                    | (rule.isStopgap() ? Fact.STOPGAP : 0)
                    | (rule.carriers().cycle().combines() ? Fact.COMBINED : 0)
                    | (rule.term() instanceof Term.Computed ? 0 : Fact.INVENTED)
                    | (rule.sharing() == Rule.Sharing.NONE ? 0 : Fact.SHARED)
                    | (rule.sharing() == Rule.Sharing.ANY_SOURCE ? Fact.RESTATED : 0);
        }
    }

    static final class Head {
        final Rule rule;
        final Cell[] cells;

        /** Changes with all of the rule but its conditions, so the rows that pass a changed filter keep their tokens. */
        final long hash;

        /** If the head is gathered, the atoms by which its matches are spread over holders. */
        final BitSet varying = new BitSet();

        /** And the head that keeps its derivations, if the mapping has one for each match. */
        @Nullable
        Head child;

        /** Whether it is an offer whose name is made from the cells of one row, and not from its key. */
        final boolean ignoresKey;

        Head(Rule rule, @Nullable Rule keeper, Cell[] cells) {
            this.rule = rule;
            this.cells = cells;
            List<Body.Atom> atoms = rule.body().atoms();
            ignoresKey = rule.target() == null
                    && atoms.size() == 1
                    && Collections.disjoint(atoms.getFirst().key(), Term.slotsOf(rule.key()));
            // The same token in two keepers would be withdrawn in the old one, and so end in the gathered row.
            String keptBy = keeper == null ? "" : RuleText.of(keeper);
            hash = Hashing.komihash5_0().hashCharsToLong(RuleText.of(rule) + keptBy);
        }
    }

    final int mapping;
    final Body body;
    final int target;
    final Head[] heads;
    final Expression[] conditions;
    final Join[] joins;

    /** The atom whose rows its own stand for. Each has few matches, where a parent may have any number. */
    final int driver;

    final Value[] constants;
    final @Nullable Type[] joinedTypes;

    /** For each atom, the columns that are read, as a {@link Change} has them. */
    final long[] columns;

    /** For each atom, whether the target could send a row back to its table. */
    final boolean[] mayEcho;

    /** The slots that the target is told anyway. */
    final BitSet told = new BitSet();

    /** The tables to which this peer's mappings give rows, other than placeholder parents. */
    private final Set<Relation> supplied;

    private final Map<List<Object>, Integer> lists = new HashMap<>();

    private Program(List<Rule> rules, int self, Set<List<Integer>> written, Set<Relation> supplied) {
        this.supplied = supplied;
        Rule first = rules.getFirst();
        Relation table = first.target();
        mapping = first.mapping();
        body = first.body();
        target = table == null ? self : Ids.of(table.peer());
        conditions = body.conditions().toArray(Expression[]::new);
        constants = body.constants().toArray(new Value[0]);
        joinedTypes = new Type[constants.length];
        for (int slot = 0; slot < constants.length; slot++) {
            joinedTypes[slot] = body.isJoined(slot) ? body.type(slot) : null;
            told.set(slot, constants[slot] != null);
        }
        int atoms = body.atoms().size();
        joins = new Join[atoms];
        columns = new long[atoms];
        mayEcho = new boolean[atoms];
        for (int atom = 0; atom < atoms; atom++) {
            joins[atom] = Join.from(first, atom);
            columns[atom] = atoms > 1 ? Change.HELD : 0;
            mayEcho[atom] = target != self
                    && written.contains(
                            List.of(target, body.atoms().get(atom).relation().id()));
        }
        driver = rules.stream()
                .filter(rule -> rule.group() == null)
                .findFirst()
                .orElse(first)
                .cells()
                .getFirst()
                .carrier()
                .atom();
        heads = rules.stream().map(rule -> compile(rule, rules)).toArray(Head[]::new);
        for (Head head : heads) {
            IntStream.range(0, atoms)
                    .filter(atom -> namesHolder(head.rule, atom))
                    .forEach(head.varying::set);
            Rule child = childOf(head.rule, rules);
            head.child = child == null ? null : heads[rules.indexOf(child)];
        }
    }

    static List<Program> of(Plan plan, Catalogue catalogue, String self) {
        Set<List<Integer>> written = new HashSet<>();
        for (Mapping mapping : catalogue.network().mappings()) {
            for (Mapping.Atom head : mapping.target().equals(self) ? mapping.head() : List.<Mapping.Atom>of()) {
                written.add(List.of(
                        Ids.of(mapping.source()),
                        catalogue.relation(self, head.table().name()).id()));
            }
        }
        List<List<Rule>> groups = new ArrayList<>();
        Set<Relation> supplied = new HashSet<>();
        for (Rule rule : plan.rules()) {
            if (rule.target() != null && rule.ifPlaceholder().isEmpty()) {
                supplied.add(rule.target());
            }
            if (rule.target() == null
                    || groups.isEmpty()
                    || groups.getLast().getFirst().mapping() != rule.mapping()
                    || groups.getLast().getFirst().carries() != rule.carries()
                    || !groups.getLast().getFirst().body().equals(rule.body())) {
                groups.add(new ArrayList<>());
            }
            groups.getLast().add(rule);
        }
        return groups.stream()
                .map(rules -> new Program(rules, Ids.of(self), written, supplied))
                .toList();
    }

    /** Whether it only makes a placeholder parent in case the rule that copies the parents themselves leaves one out. None copies that of an invented id. */
    boolean isFallback(Rule rule) {
        return !rule.ifPlaceholder().isEmpty()
                && rule.ifPlaceholder().stream().noneMatch(Term::converts)
                && supplied.contains(rule.target());
    }

    int listCount() {
        return lists.size();
    }

    /** Binds a slot, or compares with what it is bound to. */
    boolean bind(Value[] slots, int slot, Value value) {
        Type type = joinedTypes[slot];
        Value typed = type == null ? value : exactly(type, value);
        if (typed == null || (type != null && typed instanceof Value.Null)) {
            return false;
        }
        if (slots[slot] == null) {
            slots[slot] = typed;
            return true;
        }
        return slots[slot].equals(typed);
    }

    Outcome test(Value[] slots) {
        Outcome outcome = Outcome.HOLDS;
        for (Expression condition : conditions) {
            try {
                if (!condition.evaluate(slots).equals(Entry.TRUE)) {
                    return Outcome.REJECTS;
                }
            } catch (ValueException e) {
                outcome = Outcome.FAILS;
            }
        }
        return outcome;
    }

    /** The value as that type has it, or as it is if it fits no such column; null if fitting would change it. */
    static @Nullable Value exactly(Type type, Value value) {
        if (!type.kind().isNumeric()) {
            return value;
        }
        try {
            Value fitted = type.fit(value);
            return fitted.equals(value) || Values.compare(fitted, value) == 0 ? fitted : null;
        } catch (ValueException e) {
            return value;
        }
    }

    private Head compile(Rule rule, List<Rule> siblings) {
        Set<Integer> sent = new HashSet<>(Term.slotsOf(rule.key()));
        Rule child = childOf(rule, siblings);
        if (child != null) {
            sent.addAll(Term.slotsOf(child.key()));
        }
        sent.addAll(Term.slotsOf(rule.ifPlaceholder()));
        sent.addAll(rule.toll().reinvented());
        rule.cells().forEach(cell -> sent.addAll(cell.term().slots()));
        Stream.concat(rule.key().stream(), rule.cells().stream().map(Rule.Cell::term))
                .filter(term -> !term.converts())
                .forEach(term -> told.set(term.slots().getFirst()));
        return new Head(
                rule,
                child,
                rule.cells().stream()
                        .map(cell -> compile(rule, cell, sent, child == null))
                        .toArray(Cell[]::new));
    }

    private Cell compile(Rule rule, Rule.Cell cell, Set<Integer> sent, boolean isChildless) {
        List<Rule.Read> ordered = cell.reads().stream()
                .sorted(Comparator.comparing((Rule.Read read) ->
                                Guard.isParent(body, body.atoms().get(read.atom())))
                        .thenComparingInt(Rule.Read::atom)
                        .thenComparingInt(Rule.Read::column))
                .toList();
        Read[] reads = new Read[ordered.size()];
        Map<Integer, Rule.Read> spellers = spellers(cell);
        for (int i = 0; i < reads.length; i++) {
            Rule.Read read = ordered.get(i);
            boolean isStructural = read.slot() < 0 || rule.structural().get(read.slot());
            boolean tests = rule.tests(cell, read);
            List<Integer> key = body.atoms().get(read.atom()).key();
            int spelling = IntStream.range(0, key.size())
                    .filter(position ->
                            sent.contains(key.get(position)) && read.equals(spellers.get(key.get(position))))
                    .reduce(0, (bits, position) -> bits | 1 << position);
            boolean recalls = cell.recalled().contains(read);
            int list = lists.computeIfAbsent(List.of(read.atom(), read.column(), tests, recalls), _ -> lists.size());
            reads[i] = new Read(
                    read.atom(),
                    read.column(),
                    read.slot(),
                    tests,
                    isStructural,
                    list,
                    spelling,
                    read.equals(cell.carrier())
                            || (sent.contains(read.slot()) && read.equals(spellers.get(read.slot()))),
                    read.equals(cell.carrier())
                            || (isChildless
                                    && namesHolder(rule, read.atom())
                                    && (i == 0 || reads[i - 1].atom() != read.atom())),
                    cell.carriers().inputs().size() > 1 ? cell.carriers().placeOf(read) : -1,
                    rule.partOf(cell, read),
                    recalls);
            columns[read.atom()] |= Change.bit(read.column());
        }
        return new Cell(cell, reads, ordered.indexOf(cell.carrier()), rule.isCarriedByGuard(cell));
    }

    /** For each slot, the read whose fact gives its spelling. */
    private Map<Integer, Rule.Read> spellers(Rule.Cell cell) {
        Map<Integer, Rule.Read> spellers = new HashMap<>();
        int first = cell.carrier().atom();
        for (int turn = -1; turn < body.atoms().size(); turn++) {
            int atom = turn < 0 ? first : turn;
            Rule.Read ofKey = atom == first ? cell.carrier() : new Rule.Read(atom, Relation.EXISTS, -1);
            if (cell.reads().contains(ofKey)) {
                body.atoms().get(atom).key().forEach(slot -> spellers.putIfAbsent(slot, ofKey));
            }
            cell.reads().stream()
                    .filter(read -> read.atom() == atom)
                    .forEach(read -> spellers.putIfAbsent(read.slot(), read));
        }
        return spellers;
    }

    /** A row of the driver has few matches, so those can share a holder, in which one covers another. */
    private boolean namesHolder(Rule rule, int atom) {
        return varies(rule, driver) ? atom == driver : varies(rule, atom);
    }

    private boolean varies(Rule rule, int atom) {
        List<Integer> group = rule.group();
        return group != null
                && !Body.determines(body.closure(group), body.atoms().get(atom));
    }

    private static @Nullable Rule childOf(Rule rule, List<Rule> siblings) {
        return siblings.stream()
                .filter(other -> rule.group() != null
                        && other.group() == null
                        && other.ifPlaceholder().isEmpty())
                .filter(other -> Term.slotsOf(other.key()).stream().allMatch(rule.structural()::get))
                .findFirst()
                .orElse(null);
    }
}
