package org.crosswalk.core.program;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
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

    private final Interner<BitSet> shared = Interners.newWeakInterner();
    private boolean hasGrown;

    private final BitSet ofLaptops = new BitSet();

    Homes(Numbers numbers, Unknowns unknowns, List<Target> targets) {
        this.numbers = numbers;
        this.unknowns = unknowns;
        int tables = numbers.tableCount();
        IntStream.range(0, tables)
                .filter(table -> numbers.isLaptop(numbers.peerOfTable(table).name()))
                .forEach(ofLaptops::set);
        remembered = Closures.byAnchors(tables, targets);
        originals = Closures.byAnchorsBackwards(
                tables,
                targets.stream()
                        .filter(target -> !target.gathers && !target.combines)
                        .toList());
        do {
            hasGrown = false;
            targets.forEach(this::spread);
        } while (hasGrown);
    }

    private void remember(int table, BitSet more) {
        BitSet all = (BitSet) remembered[table].clone();
        all.or(more);
        if (!all.equals(remembered[table])) {
            remembered[table] = shared.intern(all);
            hasGrown = true;
        }
    }

    private void spread(Target target) {
        int[] read = target.rule.tables;
        remember(read[target.anchor], remembered[target.table]);
        for (int atom = 0; atom < read.length; atom++) {
            if (target.roles[atom] == Target.Role.OTHER && !target.combines && unknowns.naming(target.table) != null) {
                // Not the child's other parents: a course would name a student's home, and no two of its exams
                // would say the same.
                if (target.isChild(atom)) {
                    BitSet parent = new BitSet();
                    parent.set(target.table);
                    remember(read[atom], parent);
                }
            } else if (atom != target.anchor && !target.isGuard[atom]) {
                BitSet ofItsKind = (BitSet) originals[read[atom]].clone();
                ofItsKind.and(remembered[target.table]);
                remember(read[atom], ofItsKind);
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
