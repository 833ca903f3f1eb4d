package org.crosswalk.core.program;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.BitSet;
import java.util.List;

/**
 * In which tables a row must remember its homes. It does so where it can come to. A child that brings a parent under an invented id
 * remembers that parent's, and a parent remembers those of its own kind that its children will need.
 */
final class Homes {
    private final Unknowns unknowns;
    /** By the table of the row. */
    private final BitSet[] remembered;
    /** For each table those whose rows it has plain copies of. */
    private final BitSet[] originals;

    private final Interner<BitSet> shared = Interners.newWeakInterner();
    private boolean hasGrown;

    private Homes(int tables, Unknowns unknowns, List<Target> targets) {
        this.unknowns = unknowns;
        remembered = Closures.byAnchors(tables, targets);
        originals = Closures.byAnchorsBackwards(
                tables,
                targets.stream()
                        .filter(target -> !target.gathers && !target.combines)
                        .toList());
    }

    /** For each table those in which its rows remember homes. */
    static List<BitSet> remembered(int tables, Unknowns unknowns, List<Target> targets) {
        Homes homes = new Homes(tables, unknowns, targets);
        do {
            homes.hasGrown = false;
            targets.forEach(homes::spread);
        } while (homes.hasGrown);
        return List.of(homes.remembered);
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
}
