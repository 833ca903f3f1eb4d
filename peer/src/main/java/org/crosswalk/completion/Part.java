package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.End;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Sightings;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Tokens;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * One row that a notice is about.
 *
 * @param table its id, or {@link Inlets#ALIASES}
 * @param key the {@linkplain Names#tag tags} of its key
 * @param isRestated whether it is a parent of which a child only says again what others have said, or what each child states
 * @param effects what a stuck message has for it
 */
record Part(int table, List<Integer> key, boolean isRestated, List<Effect> effects) {
    /** In place of a column: the effect is an end. */
    static final int END = -2;

    /**
     * @param edit the token of the carrier's edit that it rests on, or else of the entry or the end itself
     * @param isNew whether it is a value that the carrier is the first to state, and not one of a run
     */
    record Effect(int column, long edit, boolean isNew) {
        Effect(int column, long edit) {
            this(column, edit, false);
        }
    }

    static Part of(RowId row, boolean isRestated, Collection<Effect> effects, Sightings tags) {
        List<Integer> key = row.isOfTable() ? row.key().stream().map(tags::tag).toList() : List.of();
        return new Part(row.owner(), key, isRestated, List.copyOf(effects));
    }

    static List<Part> of(Stamp carrier, List<Delivery> deliveries, Sightings tags) {
        Map<RowId, Set<Effect>> effects = new LinkedHashMap<>();
        Set<RowId> stated = new HashSet<>();
        for (Delivery delivery : deliveries) {
            for (Derivation next : delivery.derivations()) {
                RowId row = Objects.requireNonNullElse(next.parent(), delivery.row());
                Fact fact = next.fact();
                boolean isNew = fact.statesValue()
                        && fact.source().equals(carrier)
                        && (fact.reference().equals(carrier) || fact.is(Fact.PATCH));
                for (long edit : editsOf(carrier, next)) {
                    effects.computeIfAbsent(row, _ -> new LinkedHashSet<>())
                            .add(new Effect(fact.column(), edit, isNew));
                }
                if (next.parent() == null && fact.column() == Relation.EXISTS) {
                    // One edit may let many rows through, and none that has arrived stands for another.
                    requireNonNull(effects.get(row)).add(new Effect(Relation.EXISTS, editOf(carrier, next.root())));
                }
                if (next.parent() == null || (fact.source().equals(carrier) && !fact.is(Fact.RESTATED))) {
                    stated.add(row);
                }
            }
            for (RowId row : Iterables.concat(List.of(delivery.row()), delivery.parents())) {
                for (End end : row.kind() == RowId.Kind.HOLDER ? List.<End>of() : delivery.ends()) {
                    if (isReplaced(end, row, delivery) || (end.isOfParentsOnly() && row.equals(delivery.row()))) {
                        continue;
                    }
                    effects.computeIfAbsent(row, _ -> new LinkedHashSet<>())
                            .add(new Effect(END, editOf(carrier, end.edit())));
                    if (row.equals(delivery.row())) {
                        stated.add(row);
                    }
                }
            }
        }
        List<Part> parts = new ArrayList<>();
        effects.forEach((row, ofRow) -> parts.add(of(row, !stated.contains(row), ofRow, tags)));
        return parts;
    }

    /** The end of an old value can do just what the new one can, and that names its column. */
    private static boolean isReplaced(End end, RowId row, Delivery delivery) {
        return delivery.derivations().stream()
                .anyMatch(next -> next.root() == end.edit()
                        && row.equals(Objects.requireNonNullElse(next.parent(), delivery.row())));
    }

    /** The carrier's edits for whose sake a derivation travels. All cells of one write count as one edit. */
    private static List<Long> editsOf(Stamp carrier, Derivation derivation) {
        List<Long> edits = Tokens.isEditOf(carrier, derivation.root())
                ? List.of()
                : Arrays.stream(derivation.witness())
                        .filter(token -> Tokens.isEditOf(carrier, token))
                        .map(Tokens::writeOf)
                        .boxed()
                        .toList();
        return edits.isEmpty() ? List.of(editOf(carrier, derivation.root())) : edits;
    }

    static long editOf(Stamp carrier, long token) {
        return Tokens.isEditOf(carrier, token) ? Tokens.writeOf(token) : token;
    }

    static Part read(Decoder in) {
        return new Part(
                in.fixed32(),
                in.list(in::fixed32),
                in.flag(),
                in.list(() -> new Effect(in.integer() + END, in.fixed64(), in.flag())));
    }

    void write(Encoder out) {
        out.fixed32(table).list(key, out::fixed32).flag(isRestated);
        out.list(
                effects,
                effect ->
                        out.number(effect.column() - END).fixed64(effect.edit()).flag(effect.isNew()));
    }
}
