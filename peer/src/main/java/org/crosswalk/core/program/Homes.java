package org.crosswalk.core.program;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * In which tables a row must remember its homes. It does so where it can come to. A child that brings a parent under an invented id
 * remembers that parent's, and a parent remembers those of its own kind that its children will need.
 */
final class Homes {
    private final Numbers numbers;
    private final Unknowns unknowns;
    /** By the table of the row. */
    private final BitSet[] remembered;
    /** For each table those whose rows it has plain copies of. */
    private final BitSet[] originals;

    private final BitSet ofLaptops = new BitSet();

    Homes(Numbers numbers, Unknowns unknowns, List<Target> targets) {
        this.numbers = numbers;
        this.unknowns = unknowns;
        int tables = numbers.tableCount();
        IntStream.range(0, tables)
                .filter(table -> numbers.isLaptop(numbers.peerOfTable(table).name()))
                .forEach(ofLaptops::set);
        remembered = Closures.byAnchors(tables, targets);
        BitSet[] copies = Closures.byAnchors(
                tables,
                targets.stream()
                        .filter(target -> !target.gathers && !target.combines)
                        .toList());
        originals = new BitSet[tables];
        Arrays.setAll(originals, _ -> new BitSet());
        IntStream.range(0, tables)
                .forEach(original -> copies[original].stream().forEach(copy -> originals[copy].set(original)));
        int known;
        do {
            known = count();
            targets.forEach(this::spread);
        } while (known < count());
    }

    private int count() {
        return Arrays.stream(remembered).mapToInt(BitSet::cardinality).sum();
    }

    private void spread(Target target) {
        int[] read = target.rule.tables;
        remembered[read[target.anchor]].or(remembered[target.table]);
        for (int atom = 0; atom < read.length; atom++) {
            if (target.roles[atom] == Target.Role.OTHER && !target.combines && unknowns.naming(target.table) != null) {
                // Not the child's other parents: a course would name a student's home, and no two of its exams
                // would say the same.
                if (target.isChild(atom)) {
                    remembered[read[atom]].set(target.table);
                }
            } else if (atom != target.anchor && !target.isGuard[atom]) {
                BitSet ofItsKind = (BitSet) originals[read[atom]].clone();
                ofItsKind.and(remembered[target.table]);
                remembered[read[atom]].or(ofItsKind);
            }
        }
    }

    /** Only its campus remembers a home on a laptop. One in a table of a later edition is passed on. */
    boolean leads(int from, int to) {
        if (to >= remembered.length) {
            return to != Places.NO_TABLE;
        } else if (!remembered[from].get(to) || !ofLaptops.get(to)) {
            return remembered[from].get(to);
        }
        String holder = numbers.peerOfTable(from).name();
        String home = numbers.peerOfTable(to).name();
        return home.equals(holder) || numbers.isLaptopOf(home, holder);
    }
}
