package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.crosswalk.value.Weights;
import org.jspecify.annotations.Nullable;

/** The items for one row. A child comes with the derivations of its gathered parents, which it keeps for them. */
public final class Delivery {
    final RowId row;
    final List<Derivation> derivations = new ArrayList<>();
    List<End> ends = List.of();

    /** The gathered rows that the ends are meant for too. */
    List<RowId> parents = List.of();

    Delivery(RowId row) {
        this.row = row;
    }

    public RowId row() {
        return row;
    }

    public List<Derivation> derivations() {
        return derivations;
    }

    public List<End> ends() {
        return ends;
    }

    public List<RowId> parents() {
        return parents;
    }

    public long textChars() {
        return Weights.chars(row.key())
                + derivations.stream()
                        .mapToLong(next -> Weights.chars(next.fact.value()))
                        .sum();
    }

    /** The same without its derivations. */
    public Delivery onlyEnds() {
        Delivery copy = new Delivery(row);
        copy.ends = ends;
        copy.parents = parents;
        return copy;
    }

    /** Sorts its items by what a function makes of their needs. One that has no items, as a scout, stays whole. */
    public <T> Map<T, Delivery> split(Function<List<Stamp>, T> kind, T ofEmpty) {
        Map<T, Delivery> parts = new LinkedHashMap<>();
        for (Derivation next : derivations) {
            parts.computeIfAbsent(kind.apply(next.needs()), _ -> new Delivery(row))
                    .derivations
                    .add(next);
        }
        for (End end : ends) {
            Delivery part = parts.computeIfAbsent(kind.apply(end.needs()), _ -> new Delivery(row));
            part.ends = Row.plus(part.ends, end);
            part.parents = parents;
        }
        return parts.isEmpty() ? Map.of(ofEmpty, this) : parts;
    }

    /** Visits the transactions that its items need, some perhaps twice. */
    public void forEachNeed(Consumer<Stamp> action) {
        Stamp[] last = Marks.NO_NEEDS;
        for (int i = 0; i < derivations.size() + ends.size(); i++) {
            Stamp[] needs = i < derivations.size() ? derivations.get(i).needs : ends.get(i - derivations.size()).needs;
            if (!Arrays.equals(needs, last)) {
                for (Stamp need : needs) {
                    action.accept(need);
                }
            }
            last = needs;
        }
    }

    /** Adds the transactions whose effects it has: those that entered its values, let them through or cut them. */
    public void addCauses(Set<Stamp> causes) {
        for (Derivation next : derivations) {
            causes.add(next.fact.source());
            causes.add(next.bornIn());
        }
        for (End end : ends) {
            Stamp cut = end.cutBy();
            if (cut != null) {
                causes.add(cut);
            }
        }
    }

    void add(End end, Stamp[] needs, Stamp lastBirth, @Nullable RowId parent) {
        if (parent != null && !parents.contains(parent)) {
            parents = Row.plus(parents, parent);
        }
        int state = parent == null ? 0 : End.OF_PARENTS;
        for (int i = 0; i < ends.size(); i++) {
            if (ends.get(i).saysSame(end) && Arrays.equals(ends.get(i).needs, needs)) {
                ends.get(i).state &= state;
                ends.get(i).lastBirth = ends.get(i).lastBirth.max(lastBirth);
                return;
            }
        }
        End copy = end.needing(needs);
        copy.state = state;
        copy.lastBirth = lastBirth;
        ends = Row.plus(ends, copy);
    }
}
