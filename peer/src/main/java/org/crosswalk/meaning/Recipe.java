package org.crosswalk.meaning;

import java.util.*;
import org.crosswalk.meaning.Roles.Role;
import org.crosswalk.meaning.Roles.Spot;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.network.Table;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Expression.Variable;
import org.crosswalk.value.Type;

/** How one column of a head atom is made, and which cells its value can belong to. */
final class Recipe {
    enum Sort {
        COMPUTED,
        /** It refers to the row of another head atom, whose id is invented. */
        POINTER,
        /** Any other invention. */
        UNKNOWN
    }

    /**
     * A cell that the value can belong to.
     *
     * @param choosers for a parent's cell, the cells that choose the parent
     * @param isName it says which parent that is, and so counts as the reference itself
     * @param isGathered many rows with this cell may speak for one row of the target
     * @param travelsAlone some mapping also takes it to the target in a column of its own
     */
    record Input(Spot spot, int slot, Spot[] choosers, boolean isName, boolean isGathered, boolean travelsAlone) {}

    final Sort sort;
    final int column;
    final int place;
    final Expression term;
    final Type type;
    final boolean isIdentifying;
    /** It is the id column of a table that gets invented ids. */
    final boolean isId;
    /** A NULL must be said, since leaving the column out would mean something else. */
    final boolean saysNull;
    final boolean isRequired;
    /** The family of its pointers, or -1. */
    final int family;
    /** The target resolves its pointers for itself. */
    final boolean keepsSpelling;
    final Input[] inputs;
    /** All the cells that it depends on. */
    final Spot[] reads;
    /** It converts one cell, and so can take a loser in place of the winner; and it may take losers beside the winner. */
    final boolean isSingle;
    final boolean carriesLosers;
    /** The columns of the target that refer to this one. */
    final int[] referrers;
    private final Reading head;
    private final Descent pointee;
    private Reading parent;

    Recipe(Reading head, Term given) {
        this.head = head;
        Descent descent = head.descent;
        Roles roles = head.roles;
        InventedIds invented = head.atlas.invented;
        Table.Column declared = descent.atom.table().columns().get(given.column());
        column = given.column();
        place = Route.place(descent.table, column);
        term = given.value();
        type = declared.type();
        isRequired = declared.notNull();
        isIdentifying = descent.identifying.contains(column);
        isId = invented.idColumn(descent.table) == column;
        pointee = term instanceof Variable(int slot) && descent.inventions.ids.get(slot) instanceof Inventions.Id id ? head.sibling(id.head()) : null;
        sort = pointee != null ? Sort.POINTER : descent.inventions.isInvented(given) ? Sort.UNKNOWN : Sort.COMPUTED;
        int resolver = pointee != null ? pointee.table : invented.resolver(descent.table, column);
        family = resolver < 0 ? -1 : invented.family(resolver);

        List<Spot> operands = operands();
        inputs = operands.stream().flatMap(spot -> roles.asking(spot).stream()).distinct().map(this::input).toArray(Input[]::new);
        Set<Spot> all = new LinkedHashSet<>(operands);
        operands.forEach(spot -> all.addAll(roles.choosers(spot.atom())));
        reads = all.toArray(Spot[]::new);
        isSingle = sort == Sort.COMPUTED && term.slots().size() == 1 && inputs[0].spot.equals(operands.getFirst());
        carriesLosers = isSingle && head.atlas.hasClasses() && !descent.key.contains(inputs[0].slot)
                && roles.body.atoms().stream().filter(atom -> Head.slots(atom).contains(inputs[0].slot)).count() == 1;
        saysNull = declared.notNull() || declared.defaultValue().isReal() || inputs[0].isGathered;
        int source = isSingle && term instanceof Variable ? invented.resolver(roles.tables[inputs[0].spot.atom()], inputs[0].spot.column()) : -1;
        keepsSpelling = invented.spellAlike(source, resolver);
        referrers = referrers();
    }

    /** A constant belongs to the cells that picked it, or else to the row. A pointer belongs to the reference, or else to the name. */
    private List<Spot> operands() {
        Roles roles = head.roles;
        Collection<Integer> slots = sort == Sort.COMPUTED ? term.slots() : sort == Sort.POINTER ? pointee.key : List.of();
        if (sort == Sort.POINTER && (!pointee.twins.isEmpty() || pointee.isNameless)) {
            return List.of(roles.keySpot(roles.body.atoms().indexOf(pointee.anchorAtom())));
        }
        List<Spot> spots = slots.isEmpty() ? roles.tested.stream().filter(spot -> spot.atom() == roles.anchor).toList()
                : slots.stream().map(roles.spots::get).toList();
        return spots.isEmpty() ? List.of(roles.keySpot(roles.anchor)) : spots;
    }

    private Input input(Spot spot) {
        Roles roles = head.roles;
        Expression read = Head.term(roles.atom(spot.atom()), spot.column());
        Spot[] choosers = roles.choosers(spot.atom()).toArray(Spot[]::new);
        boolean isName = choosers.length > 0 && (sort == Sort.POINTER || isIdentifying && roles.atom(spot.atom()).table().uniques().stream()
                .anyMatch(unique -> unique.contains(spot.column())) || names(spot) && Arrays.stream(choosers).allMatch(this::names));
        return new Input(spot, read instanceof Variable(int slot) ? slot : -1, choosers, isName,
                head.identity != Reading.Identity.INHERITED || roles.of(spot.atom()) == Role.OTHER,
                head.isSentAlone(spot));
    }

    /** Whether a cell is the child's own, or part of the name of a parent with an invented id. */
    private boolean names(Spot spot) {
        return head.roles.choosers(spot.atom()).isEmpty()
                || head.atlas.invented.namings(head.roles.tables[spot.atom()]).stream().anyMatch(name -> name.contains(spot.column()));
    }

    private int[] referrers() {
        List<Integer> places = new ArrayList<>();
        for (int table = head.firstTargetTable; table < head.endOfTargetTables; table++) {
            for (Table.ForeignKey key : head.atlas.tables.get(table).foreignKeys()) {
                if (key.parent().equals(head.descent.atom.table().name()) && key.parentColumns().contains(column)) {
                    places.add(Route.place(table, key.columns().get(key.parentColumns().indexOf(column))));
                }
            }
        }
        return Rel.ints(places);
    }

    /** How the row that a pointer refers to reads the same match. It is made late, since two heads may point to each other. */
    Reading parent() {
        return parent != null ? parent : (parent = head.readingOf(pointee));
    }

    /** Whether no cell decides it, so that it can be no news to a row that exists. */
    boolean isFixed() {
        return sort == Sort.POINTER ? pointee.anchor == head.descent.anchor && parent().identity == Reading.Identity.INHERITED
                        || inputs[0].choosers.length == 0 && !pointee.twins.isEmpty()
                : sort == Sort.UNKNOWN || isIdentifying && term instanceof Expression.Literal;
    }
}
