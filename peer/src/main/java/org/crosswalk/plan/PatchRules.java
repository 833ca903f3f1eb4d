package org.crosswalk.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Rule.Read;

/**
 * Makes the rules by which a patch travels without the parents that give it nothing. A foreign key says that its row had them, so
 * joining them chooses nothing. It would only take the patch back when they go, as a visitor's record does with the enrolment.
 * A row that was entered under a derived parent travels by them too: it keeps that parent in the tables, where rules do not look.
 * Where a patch does need something of its row or its parents on the way home, another takes that from what was logged with it.
 */
final class PatchRules {
    private PatchRules() {}

    static List<Rule> of(Rule rule) {
        if (rule.group() != null || !rule.ifPlaceholder().isEmpty()) {
            return List.of();
        }
        Map<List<Integer>, List<Rule.Cell>> byAtoms = new LinkedHashMap<>();
        for (Rule.Cell cell : rule.cells()) {
            if (!rule.isJoinedIn(cell)) {
                List<Rule.Cell> cells = byAtoms.computeIfAbsent(
                        needed(rule, cell),
                        _ -> new ArrayList<>(List.of(rule.cells().getFirst())));
                if (cell.column() != Relation.EXISTS) {
                    cells.add(cell);
                }
            }
        }
        List<Rule> rules = new ArrayList<>();
        byAtoms.forEach((atoms, cells) -> {
            if (atoms.size() < rule.body().atoms().size()) {
                rules.add(narrowed(rule, atoms, cells, false));
            }
            Rule recalling = narrowed(rule, atoms, cells, true);
            if (recalling.cells().size() > 1) {
                rules.add(recalling);
            }
        });
        return rules;
    }

    private static List<Integer> needed(Rule rule, Rule.Cell cell) {
        List<Integer> atoms = new ArrayList<>(
                IntStream.range(0, rule.body().atoms().size()).boxed().toList());
        for (boolean hasDropped = true; hasDropped; ) {
            Body body = bodyOf(rule, atoms);
            BitSet used = Rules.structural(body, rule.key());
            cell.term().slots().forEach(used::set);
            rule.toll().reinvented().forEach(used::set);
            Integer idle = atoms.stream()
                    .filter(atom -> atom != cell.carrier().atom())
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
        return keysTo(child, parent)
                .anyMatch(key -> key.columns().stream()
                        .allMatch(column -> columns.get(column).notNull()));
    }

    private static Stream<Table.ForeignKey> keysTo(Body.Atom child, Body.Atom parent) {
        return child.relation().table().foreignKeys().stream()
                .filter(key -> key.parent().equals(parent.relation().table().name())
                        && key.parentColumns()
                                .containsAll(parent.relation().table().key())
                        && key.columns().stream()
                                .map(child::slotOf)
                                .toList()
                                .equals(key.parentColumns().stream()
                                        .map(parent::slotOf)
                                        .toList()));
    }

    /** The cells of the carrier's row and of its parents, but for those that filters test: what a filter takes back has to go. */
    private static List<Read> recalled(Body body, List<Read> reads) {
        Read carrier = reads.getFirst();
        List<Integer> rows = new ArrayList<>(List.of(carrier.atom()));
        for (int i = 0; i < rows.size(); i++) {
            Body.Atom child = body.atoms().get(rows.get(i));
            for (int atom = 0; atom < body.atoms().size(); atom++) {
                Body.Atom parent = body.atoms().get(atom);
                if (!rows.contains(atom)
                        && !parent.key().contains(carrier.slot())
                        && keysTo(child, parent).findAny().isPresent()) {
                    rows.add(atom);
                }
            }
        }
        return rows.stream()
                .flatMap(atom -> reads.stream().filter(read -> read.atom() == atom))
                .filter(read -> read.slot() >= 0 && !read.equals(carrier) && !body.isFiltered(read.slot()))
                .toList();
    }

    private static Rule narrowed(Rule rule, List<Integer> atoms, List<Rule.Cell> cells, boolean recalls) {
        Body body = bodyOf(rule, atoms);
        BitSet structural = Rules.structural(body, rule.key());
        return new Rule(
                rule.id(),
                rule.mapping(),
                body,
                rule.target(),
                rule.key(),
                cells.stream()
                        .map(cell -> narrowed(cell, atoms, body, structural, recalls))
                        .filter(cell -> !recalls
                                || cell.column() == Relation.EXISTS
                                || (cell.carriers().cycle().exists()
                                        && !cell.recalled().isEmpty()))
                        .toList(),
                structural,
                List.of(),
                null,
                false,
                true,
                rule.toll(),
                rule.echoes());
    }

    private static Rule.Cell narrowed(
            Rule.Cell cell, List<Integer> atoms, Body body, BitSet structural, boolean recalls) {
        Carriers carriers = cell.carriers();
        List<Read> all = Rules.reads(body, structural, moved(cell.carrier(), atoms), cell.term());
        List<Read> recalled = recalls ? recalled(body, all) : List.of();
        List<Read> reads = all.stream()
                .filter(read -> read.slot() >= 0
                        || read.atom() == all.getFirst().atom()
                        || recalled.stream().noneMatch(other -> other.atom() == read.atom()))
                .toList();
        return new Rule.Cell(
                cell.column(),
                cell.term(),
                reads,
                new Carriers(
                        carriers.inputs().stream()
                                .map(input -> new Carriers.Input(moved(input.read(), atoms), input.role()))
                                .toList(),
                        carriers.cycle()),
                cell.operands().stream().map(read -> moved(read, atoms)).toList(),
                recalled,
                cell.needsWinner(),
                cell.isDefault(),
                cell.isStopgap(),
                cell.converts(),
                cell.sharing());
    }

    private static Read moved(Read read, List<Integer> atoms) {
        return new Read(atoms.indexOf(read.atom()), read.column(), read.slot());
    }

    private static Body bodyOf(Rule rule, List<Integer> atoms) {
        Body body = rule.body();
        return new Body(atoms.stream().map(body.atoms()::get).toList(), body.conditions(), body.constants());
    }
}
