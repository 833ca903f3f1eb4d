package org.crosswalk.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Rule.Read;

/**
 * Makes the rules by which a patch travels without the parents that give it nothing. A foreign key says that its row had them, so
 * joining them chooses nothing. It would only take the patch back when they go, as a visitor's record does with the enrolment.
 * A row that was entered under a derived parent travels by them too: it keeps that parent in the tables, where rules do not look.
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
        byAtoms.keySet().removeIf(atoms -> atoms.size() == rule.body().atoms().size());
        return byAtoms.entrySet().stream()
                .map(each -> narrowed(rule, each.getKey(), each.getValue()))
                .toList();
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
        Table table = child.relation().table();
        return table.foreignKeys().stream()
                .anyMatch(key -> key.parent().equals(parent.relation().table().name())
                        && key.parentColumns()
                                .containsAll(parent.relation().table().key())
                        && key.columns().stream()
                                .allMatch(column -> table.columns().get(column).notNull())
                        && key.columns().stream()
                                .map(child::slotOf)
                                .toList()
                                .equals(key.parentColumns().stream()
                                        .map(parent::slotOf)
                                        .toList()));
    }

    private static Rule narrowed(Rule rule, List<Integer> atoms, List<Rule.Cell> cells) {
        Body body = bodyOf(rule, atoms);
        BitSet structural = Rules.structural(body, rule.key());
        return new Rule(
                rule.id(),
                rule.mapping(),
                body,
                rule.target(),
                rule.key(),
                cells.stream()
                        .map(cell -> narrowed(cell, atoms, body, structural))
                        .toList(),
                structural,
                List.of(),
                null,
                false,
                true,
                rule.toll(),
                rule.echoes());
    }

    private static Rule.Cell narrowed(Rule.Cell cell, List<Integer> atoms, Body body, BitSet structural) {
        Carriers carriers = cell.carriers();
        return new Rule.Cell(
                cell.column(),
                cell.term(),
                Rules.reads(body, structural, moved(cell.carrier(), atoms), cell.term()),
                new Carriers(
                        carriers.inputs().stream()
                                .map(input -> new Carriers.Input(moved(input.read(), atoms), input.role()))
                                .toList(),
                        carriers.returning(),
                        carriers.stopped()),
                cell.operands().stream().map(read -> moved(read, atoms)).toList(),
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
