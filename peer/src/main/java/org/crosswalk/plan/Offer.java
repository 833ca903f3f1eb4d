package org.crosswalk.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The rule by which rows offer their ids to the placeholders that are named after them. A name may be made from another, as a
 * section's is from its course's. The row is then joined with its parent, so that it claims that name by itself. Left to the row
 * that has the placeholder, the binding would come and go with that row, and the row may be an echo that rests on the binding.
 */
public final class Offer {
    // What an offer makes, which is the column of its cell and of its facts in an alias.
    static final int BINDING = 0;

    /** A bid for a name that only one id can have. The earliest passes, and is then unified with the name. */
    public static final int SOLE_BID = 3;

    /**
     * A named id's bid for another name of its rule. It is unified with that unless the row which has the name has itself been given
     * other values: that row's veto is the one real value in the cell.
     */
    public static final int SHARED_BID = 4;

    private final List<Identifier> identifiers;
    private final List<Body.Atom> atoms = new ArrayList<>();
    private int slots;

    private Offer(List<Identifier> identifiers) {
        this.identifiers = identifiers;
    }

    /** Whether a column of an alias has bids. */
    public static boolean isBid(int column) {
        return column == SOLE_BID || column == SHARED_BID;
    }

    /** For the name that is made from the row's own values. */
    static Rule of(Identifier identifier, int makes) {
        return new Offer(List.of()).rule(identifier, List.of(), makes);
    }

    /** For a name that a mapping gives; null unless it is made from another, and both are of these identifiers. */
    static @Nullable Rule nested(Term name, List<Identifier> identifiers) {
        Offer offer = new Offer(identifiers);
        Identifier identifier = offer.identifierOf(name);
        Rule rule = identifier == null ? null : offer.rule(identifier, ((Term.Invented) name).arguments(), BINDING);
        return offer.atoms.size() > 1 ? rule : null;
    }

    private Rule rule(Identifier identifier, List<Term> arguments, int makes) {
        Term name = name(identifier, arguments, identifier.id());
        return Rules.offer(
                new Body(List.copyOf(atoms), List.of(), Arrays.asList(new Value[slots])), identifier.id(), name, makes);
    }

    /** Adds an atom for the identifier's table, with its id in the given slot. The first atom's slots are its columns. */
    private Term name(Identifier identifier, List<Term> arguments, int idSlot) {
        Relation relation = identifier.relation();
        int first = slots;
        slots += relation.table().columns().size();
        List<Integer> slotOf = IntStream.range(first, slots)
                .mapToObj(slot -> slot == first + identifier.id() ? idSlot : slot)
                .toList();
        atoms.add(new Body.Atom(
                relation,
                relation.table().key().stream().map(slotOf::get).toList(),
                identifier.columns().stream()
                        .filter(column -> relation.keyPosition(column) < 0)
                        .map(column -> new Body.Use(column, slotOf.get(column)))
                        .toList()));
        List<Term> values = new ArrayList<>();
        for (int column : identifier.columns()) {
            Term given = arguments.isEmpty() ? null : arguments.get(values.size());
            Identifier parent = identifierOf(given);
            values.add(
                    parent != null && given instanceof Term.Invented inner
                            ? name(parent, inner.arguments(), slotOf.get(column))
                            : new Term.Computed(new Expression.Variable(slotOf.get(column)), relation.type(column), 0));
        }
        return new Term.Invented(Names.Sort.NAMED, identifier.role(), values);
    }

    private @Nullable Identifier identifierOf(@Nullable Term term) {
        return identifiers.stream()
                .filter(identifier -> term instanceof Term.Invented name && name.role() == identifier.role())
                .findAny()
                .orElse(null);
    }
}
