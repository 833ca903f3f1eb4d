package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The premises that could meet one read of a step, sorted into {@link Lead}s. */
final class Candidates {
    /** What matters of a premise to the step. */
    interface Likeness {
        /** Whether the step concludes the same from both. */
        boolean areAlike(Premise one, Premise other);

        /** Whether the first makes the second needless, and is not alike to it. */
        default boolean isBetter(Premise one, Premise other) {
            return false;
        }

        /** Whether the conclusions from both go to the same rows. */
        default boolean leadAlike(Premise one, Premise other) {
            return areAlike(one, other);
        }

        /** Whether the conclusion has the premise's source. */
        default boolean carries() {
            return false;
        }
    }

    final List<Premise> premises;
    private final Likeness likeness;
    private @Nullable List<Lead> forDerivations;
    private @Nullable List<Lead> forEnds;

    Candidates(List<Premise> premises, Likeness likeness) {
        this.premises = premises;
        this.likeness = likeness;
    }

    boolean isCarried() {
        return likeness.carries();
    }

    List<Lead> forDerivations() {
        if (forDerivations == null && premises.size() == 1) {
            forDerivations = List.of(Lead.forDerivations(premises, List.of()));
        } else if (forDerivations == null) {
            List<List<Premise>> groups = group(false);
            forDerivations = new ArrayList<>(groups.size());
            for (List<Premise> group : groups) {
                forDerivations.add(Lead.forDerivations(group, betters(group, groups)));
            }
        }
        return forDerivations;
    }

    /** Only of those on which something may rest. */
    List<Lead> forEnds() {
        if (forEnds == null) {
            forEnds = new ArrayList<>(2);
            for (List<Premise> group : group(true)) {
                forEnds.add(Lead.forEnds(group));
            }
        }
        return forEnds;
    }

    private List<List<Premise>> group(boolean isForEnds) {
        List<List<Premise>> groups = new ArrayList<>(2);
        for (int i = 0; i < premises.size(); i++) {
            Premise next = premises.get(i);
            if (isForEnds && !next.mayBeInUse()) {
                continue;
            }
            int at = 0;
            while (at < groups.size()
                    && !(isForEnds
                            ? likeness.leadAlike(groups.get(at).getFirst(), next)
                            : likeness.areAlike(groups.get(at).getFirst(), next))) {
                at++;
            }
            if (at == groups.size()) {
                groups.add(new ArrayList<>(2));
            }
            groups.get(at).add(next);
        }
        return groups;
    }

    private List<Premise> betters(List<Premise> group, List<List<Premise>> groups) {
        List<Premise> betters = List.of();
        for (int i = 0; i < groups.size(); i++) {
            List<Premise> other = groups.get(i);
            for (int k = likeness.isBetter(other.getFirst(), group.getFirst()) ? 0 : other.size();
                    k < other.size();
                    k++) {
                betters = Row.plus(betters, other.get(k));
            }
        }
        return betters;
    }
}
