package org.crosswalk.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Rule.Read;

/**
 * Some cells of a rule, without the parents that give them nothing. A foreign key says that their row had those, so joining them
 * chooses nothing. It would only take the cells back when the parents go, as a visitor's record does with the enrolment.
 */
final class Narrowing {
    private final Rule rule;
    private final Rule.Carries carries;
    private final List<Integer> atoms;
    private final List<Rule.Cell> cells;
    private final Body body;
    private final BitSet structural;

    private Narrowing(
            Rule rule, Rule.Carries carries, List<Integer> atoms, List<Rule.Cell> cells, List<Integer> required) {
        this.rule = rule;
        this.carries = carries;
        this.atoms = atoms;
        this.cells = cells;
        body = bodyOf(rule, atoms);
        structural = Rules.structural(body, rule.key());
        required.forEach(structural::set);
    }

    /**
     * One for each set of atoms that some of the cells need.
     *
     * @param required the slots without which none of them is to be sent
     */
    static List<Narrowing> of(Rule rule, Rule.Carries carries, List<Rule.Cell> cells, List<Integer> required) {
        Map<List<Integer>, List<Rule.Cell>> byAtoms = new LinkedHashMap<>();
        for (Rule.Cell cell : cells) {
            byAtoms.computeIfAbsent(needed(rule, cell, required), _ -> new ArrayList<>())
                    .add(cell);
        }
        return byAtoms.entrySet().stream()
                .map(each -> new Narrowing(rule, carries, each.getKey(), each.getValue(), required))
                .toList();
    }

    /** The rule that reads the remaining rows as they are, unless no parent is left out. */
    Stream<Rule> withoutIdleParents() {
        return atoms.size() < rule.body().atoms().size() ? rule(_ -> List.of(), _ -> true) : Stream.of();
    }

    /** The same for the rows in which this slot has been recalled. */
    Stream<Rule> withoutIdleParents(int recalled) {
        return atoms.size() < rule.body().atoms().size()
                ? rule(
                        reads -> reads.stream()
                                .filter(read -> read.slot() == recalled)
                                .toList(),
                        _ -> true)
                : Stream.of();
    }

    /** The rule for some of the cells that takes what they need of their row and its parents from what was logged with them. */
    Stream<Rule> recalling(Predicate<Rule.Cell> isWanted) {
        return rule(this::recalled, isWanted);
    }

    /** The rule for the cells whose carriers are in this row's parents. It recalls the row's existence too. */
    Stream<Rule> recallingChild(int child) {
        int at = atoms.indexOf(child);
        return at < 0
                ? Stream.of()
                : rule(
                        reads -> recalledWith(at, reads),
                        cell -> cell.carrier().atom() != at
                                && body.withParents(at, _ -> true)
                                        .contains(cell.carrier().atom()));
    }

    private Stream<Rule> rule(UnaryOperator<List<Read>> recalls, Predicate<Rule.Cell> isWanted) {
        List<Rule.Cell> wanted = cells.stream()
                .map(cell -> narrowed(cell, recalls))
                .filter(isWanted)
                .toList();
        // Every rule begins with the existence, which says what row it stands for.
        List<Rule.Cell> all = Stream.concat(Stream.of(narrowed(rule.cells().getFirst(), recalls)), wanted.stream())
                .distinct()
                .toList();
        return wanted.isEmpty()
                ? Stream.of()
                : Stream.of(new Rule(
                        rule.id(),
                        rule.mapping(),
                        body,
                        rule.target(),
                        rule.key(),
                        all,
                        structural,
                        List.of(),
                        null,
                        false,
                        carries,
                        rule.toll(),
                        rule.echoes()));
    }

    private Rule.Cell narrowed(Rule.Cell cell, UnaryOperator<List<Read>> recalls) {
        Carriers carriers = cell.carriers();
        List<Read> all = Rules.reads(body, structural, moved(cell.carrier()), cell.term());
        List<Read> recalled = recalls.apply(all);
        List<Read> reads = all.stream()
                .filter(read -> read.slot() >= 0
                        || read.atom() == all.getFirst().atom()
                        || recalled.contains(read)
                        || recalled.stream().noneMatch(other -> other.atom() == read.atom()))
                .toList();
        return new Rule.Cell(
                cell.column(),
                cell.term(),
                reads,
                new Carriers(
                        carriers.inputs().stream()
                                .map(input -> new Carriers.Input(moved(input.read()), input.role()))
                                .toList(),
                        carriers.cycle()),
                cell.operands().stream().map(this::moved).toList(),
                recalled,
                cell.needsWinner(),
                cell.isDefault(),
                cell.isStopgap(),
                cell.converts(),
                Rule.Sharing.NONE);
    }

    private List<Read> recalled(List<Read> reads) {
        Read carrier = reads.getFirst();
        if (carries == Rule.Carries.OWN_ROWS) {
            // The cells of an own row last as long as it does.
            List<Integer> rows = body.withParents(carrier.atom(), _ -> true);
            return cellsOf(rows.subList(1, rows.size()), reads);
        }
        // A patch that asks a look-up table gets today's answer.
        return cellsOf(body.withParents(carrier.atom(), parent -> !parent.key().contains(carrier.slot())), reads);
    }

    private List<Read> recalledWith(int child, List<Read> reads) {
        return Stream.concat(
                        Stream.of(new Read(child, Relation.EXISTS, -1)),
                        cellsOf(body.withParents(child, _ -> true), reads).stream())
                .toList();
    }

    /** All but the carrier, and those that filters test: what a filter takes back has to go. */
    private List<Read> cellsOf(List<Integer> rows, List<Read> reads) {
        return rows.stream()
                .flatMap(atom -> reads.stream().filter(read -> read.atom() == atom))
                .filter(read -> read.slot() >= 0 && !read.equals(reads.getFirst()) && !body.isFiltered(read.slot()))
                .toList();
    }

    private Read moved(Read read) {
        return new Read(atoms.indexOf(read.atom()), read.column(), read.slot());
    }

    private static List<Integer> needed(Rule rule, Rule.Cell cell, List<Integer> required) {
        List<Integer> atoms = new ArrayList<>(
                IntStream.range(0, rule.body().atoms().size()).boxed().toList());
        for (boolean hasDropped = true; hasDropped; ) {
            Body body = bodyOf(rule, atoms);
            BitSet used = Rules.structural(body, rule.key());
            cell.term().slots().forEach(used::set);
            required.forEach(used::set);
            rule.toll().reinvented().forEach(used::set);
            Integer idle = atoms.stream()
                    .filter(atom -> atom != cell.carrier().atom() && atom != rule.driver())
                    .filter(atom -> isIdle(body, atoms.indexOf(atom), used))
                    .findFirst()
                    .orElse(null);
            hasDropped = atoms.remove(idle);
        }
        return atoms;
    }

    private static boolean isIdle(Body body, int index, BitSet used) {
        Body.Atom parent = body.atoms().get(index);
        return parent.cells().stream().noneMatch(use -> used.get(use.slot()))
                && IntStream.range(0, body.atoms().size())
                        .anyMatch(
                                child -> child != index && implies(body.atoms().get(child), parent));
    }

    private static boolean implies(Body.Atom child, Body.Atom parent) {
        List<Table.Column> columns = child.relation().table().columns();
        return child.keysTo(parent)
                .anyMatch(key -> key.columns().stream()
                        .allMatch(column -> columns.get(column).notNull()));
    }

    private static Body bodyOf(Rule rule, List<Integer> atoms) {
        Body body = rule.body();
        return new Body(atoms.stream().map(body.atoms()::get).toList(), body.conditions(), body.constants());
    }
}
