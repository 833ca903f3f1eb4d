package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;

/** What placeholders stand for. Each has an item in a hidden table, whose cells merge like any others. */
public final class Binding {
    /** The directory: the id that a code stands for, and then those that it stood for, each with the stamp until which. */
    static final int ID = 1;
    /** Fills, and what neighbours have bound it to. */
    public static final int OFFER = 2;
    /** What {@link Directory} has bound it to. */
    static final int FOUND = 3;

    /** Has a value while its fill has lost its row. */
    static final int LOST = 4;

    /** Has a value while what it was found to be does not count. See {@link Doubt}. */
    static final int DOUBTED = 5;

    public static final int WIDTH = 6;
    /** Of rows that nobody has inserted. */
    public static final Tau BIRTH = Tau.stamp(1, 0);

    private static final int MOST_HOPS = 256;

    /** Real values, then named placeholders, then the rest. One without a name is only bound to what comes before it, and so never in a circle. */
    static final Comparator<Value> FIRMEST_FIRST = Comparator.comparing((Value value) -> !value.isReal())
            .thenComparing(Unknown::isNameless)
            .thenComparing(value -> value.isReal() ? "" : Values.text(value));

    private static final Comparator<Value> BY_HASH = Comparator.comparingInt(Value::hashCode);

    /** A fill whose id another row, or an earlier fill, has. It is a fault unless its own row was away when the two met. */
    public record Clash(Rel rel, Value rival, boolean isFault) {}

    /** An id's fills and its neighbours' offers, and the table whose id it is. */
    private record Filling(Value id, @Nullable Rel owner, List<Cell> fills) {}

    private final Plan plan;
    private final World world;
    /** Whether only the directory counts. */
    private final boolean isUnbound;

    private Map<Value, Value> resolved = Map.of();
    private Map<Value, List<Value>> spelled = Map.of();
    private Map<Value, List<Value>> offered = Map.of();

    /** To resolve one id asks for it several times. */
    private @Nullable Filling lastFilling;

    private @Nullable Binding unbound;

    Binding(Plan plan, World world, boolean isUnbound) {
        this.plan = plan;
        this.world = world;
        this.isUnbound = isUnbound;
    }

    public static List<Value> keyOf(Value placeholder) {
        return List.of(Unknown.usual(placeholder));
    }

    private @Nullable Life item(Value placeholder) {
        return world.mayBeBound(placeholder)
                ? world.state(plan.bindings, keyOf(placeholder)).live(plan.bindings)
                : null;
    }

    /** The chain of the first local claim of this column, or null. */
    private @Nullable Cell decided(Value placeholder, int column) {
        Life item = item(placeholder);
        for (int i = 0; item != null && i < item.patches.size(); i++) {
            if (item.patches.get(i).cell(column) != null) {
                return item.patches.get(i).cell(column);
            }
        }
        return null;
    }

    /** A code's id. Any other value is itself. */
    public Value local(Value value) {
        if (!Unknown.CODE.is(value)) {
            return value;
        } else if (!world.mayBeBound(value)) {
            return Unknown.usual(value);
        }
        world.beginQuestion(value);
        return world.endQuestion(localAt(value, Life.NOW));
    }

    /** Whether a code has got another id in this transaction. */
    boolean isChosenIn(Value code, Tau txn) {
        return isChosenIn(decided(code, ID), txn);
    }

    static boolean isChosenIn(@Nullable Cell entries, Tau txn) {
        return entries != null
                && entries.next() instanceof Cell former
                && former.age().equals(txn);
    }

    /** The id of a row that left at this time. */
    Value localAt(Value value, Tau left) {
        Value id = Unknown.usual(value);
        if (Unknown.CODE.is(value) && decided(value, ID) instanceof Cell latest) {
            id = latest.value();
            for (Cell entry = latest.next(); entry != null && entry.age().isAtLeast(left); entry = entry.next()) {
                id = entry.value();
            }
        }
        return id;
    }

    public Value resolve(Value value) {
        if (!Unknown.canBeBound(value)) {
            return value;
        } else if (!world.mayBeBound(value)) {
            return Unknown.usual(value);
        }
        Value known = resolved.get(value);
        if (known == null) {
            world.beginQuestion(value);
            known = world.endQuestion(follow(localAt(value, Life.NOW)));
            resolved = with(resolved, value, known);
        }
        return known;
    }

    /** Most instances are asked about one value, or none. */
    private static <T> Map<Value, T> with(Map<Value, T> known, Value value, T answer) {
        if (known.isEmpty()) {
            return Map.of(value, answer);
        }
        Map<Value, T> more = known instanceof HashMap ? known : new HashMap<>(known);
        more.put(value, answer);
        return more;
    }

    private Value follow(Value start) {
        Value value = start;
        for (int hops = 0; !isUnbound && hops < MOST_HOPS && Unknown.canBeBound(value) && item(value) != null; hops++) {
            List<Cell> offers = isFound(value) ? offers(value) : fills(value);
            if (offers.isEmpty() || (!offers.getFirst().isInsert() && clash(value) != null)) {
                break;
            }
            value = offers.getFirst().value();
        }
        return value;
    }

    /** What it is said to stand for, the strongest first. */
    public List<Cell> offers(Value id) {
        if (isFound(id)) {
            return State.minus(
                    found(item(id)).subList(0, 1), itself -> itself.value().equals(id));
        }
        List<Cell> fills = fills(id);
        return !fills.isEmpty() && clash(id) instanceof Clash clash && !clash.isFault ? List.of() : fills;
    }

    /** All that it has been found to be, the firmest first. */
    static List<Cell> found(@Nullable Life item) {
        return item == null
                ? List.of()
                : item.patches.stream()
                        .map(patch -> patch.cell(FOUND))
                        .filter(Objects::nonNull)
                        .sorted(Comparator.comparing(Cell::value, FIRMEST_FIRST))
                        .toList();
    }

    /** They are judged by the trust of the table whose id it is. */
    List<Cell> fills(Value id) {
        Life item = item(id);
        if (item == null
                || (item.marks.isEmpty() && item.patches.stream().allMatch(patch -> patch.cell(OFFER) == null))) {
            return List.of();
        }
        return filling(id, item).fills;
    }

    private Filling filling(Value id, Life item) {
        if (lastFilling == null || !lastFilling.id.equals(id)) {
            Rel owner = owner(id);
            List<Image.Piece> parts = List.of(new Image.Piece(keyOf(id), item));
            lastFilling = new Filling(
                    id, owner, Merge.cell(Objects.requireNonNullElse(owner, plan.bindings), parts, List.of(), OFFER));
        }
        return lastFilling;
    }

    @Nullable
    Rel owner(Value id) {
        List<Value> spellings = unbound().spellings(id);
        for (Rel rel : plan.owners) {
            for (Value spelling : spellings) {
                State state = world.state(rel, List.of(spelling));
                if (!state.lives(rel).isEmpty() || state.name() != null) {
                    return rel;
                }
            }
        }
        return null;
    }

    private Binding unbound() {
        if (unbound == null) {
            unbound = isUnbound ? this : new Binding(plan, world, true);
        }
        return unbound;
    }

    /** Null if it has no fill, or its fill counts. */
    public @Nullable Clash clash(Value id) {
        List<Cell> fills = fills(id);
        Rel rel = fills.isEmpty() || fills.getFirst().isInsert() ? null : filling(id, requireNonNull(item(id))).owner;
        if (rel == null) {
            return null;
        }
        Cell fill = fills.getFirst();
        if (world.state(rel, List.of(fill.value())).live(rel) instanceof Life other) {
            return new Clash(
                    rel,
                    fill.value(),
                    isInUse(
                            rel,
                            id,
                            fill,
                            other.statements.getFirst().claim().support().age()));
        }
        Clash clash = null;
        Tau earliest = null;
        Value first = id;
        for (List<Value> key : world.find(plan.byBoundValue, List.of(fill.value()))) {
            Value rival = key.getFirst();
            List<Cell> theirs = rival.equals(id) ? List.of() : fills(rival);
            if (!theirs.isEmpty()
                    && !theirs.getFirst().isInsert()
                    && theirs.getFirst().value().equals(fill.value())
                    && owner(rival) == rel) {
                earliest = earliest != null ? earliest : Tau.max(shownSince(rel, id), fill.age());
                Tau since = Tau.max(shownSince(rel, rival), theirs.getFirst().age());
                if (since.isBefore(earliest) || (since.equals(earliest) && rival.hashCode() < first.hashCode())) {
                    earliest = since;
                    first = rival;
                    clash = new Clash(
                            rel, rival, isInUse(rel, id, fill, theirs.getFirst().age()));
                }
            }
        }
        return clash;
    }

    /** Whether the filled row was there when the fill met a rival of this age. */
    boolean isInUse(Rel rel, Value id, Cell fill, Tau age) {
        return !fill.isInsert() && shownSince(rel, id).isBefore(Tau.max(fill.age(), age));
    }

    /** Since when its row has been there without a gap, under any of its keys. */
    private Tau shownSince(Rel rel, Value id) {
        Image row = new Tables(plan, world, true).row(rel, List.of(id));
        return row == null
                ? Life.NOW
                : row.parts().stream()
                        .map(Image.Piece::life)
                        .sorted(Comparator.comparing(Life::left).reversed())
                        .reduce(
                                Life.NOW,
                                (since, life) -> life.left.isAtLeast(since) ? Tau.min(since, life.since) : since,
                                Tau::min);
    }

    /** All values that stand for the same as this one, in a fixed order. */
    List<Value> spellings(Value value) {
        if (value instanceof Value.Null || (!value.isReal() && !Unknown.canBeBound(value))) {
            return List.of(value);
        } else if (!world.mayBeBound(value)) {
            return spellingsOfUnbound(value);
        }
        Value meant = resolve(value);
        List<Value> known = spelled.get(meant);
        if (known == null) {
            world.beginQuestion(value);
            known = world.endQuestion(searchSpellings(meant));
            spelled = with(spelled, meant, known);
        }
        return known.contains(value) ? known : State.plus(known, value);
    }

    private static List<Value> spellingsOfUnbound(Value value) {
        Value id = Unknown.usual(value);
        if (!Unknown.isFirstOfItsCode(id)) {
            return id.equals(value) ? List.of(value) : List.of(id, value);
        }
        Value code = Unknown.CODE.is(value) ? value : Unknown.CODE.like(id, 0);
        return BY_HASH.compare(id, code) <= 0 ? List.of(id, code) : List.of(code, id);
    }

    private List<Value> searchSpellings(Value meant) {
        List<Value> found = new ArrayList<>(everBoundTo(meant));
        for (int i = found.size() - 1; i > 0; i--) {
            if (!resolve(found.get(i)).equals(meant)) {
                found.remove(i);
            }
        }
        found.sort(BY_HASH);
        return found;
    }

    /** The value, and all that are offered it. */
    public List<Value> everBoundTo(Value value) {
        if (!world.mayBeBound(value)) {
            return Unknown.isFirstOfItsCode(value) ? List.of(value, Unknown.CODE.like(value, 0)) : List.of(value);
        }
        List<Value> known = offered.get(value);
        if (known == null) {
            known = everBoundTo(value, bound -> world.find(plan.byBoundValue, bound));
            offered = known.size() > 2 ? with(offered, value, known) : offered;
        }
        return known;
    }

    public static List<Value> everBoundTo(
            Value value, java.util.function.Function<List<Value>, List<List<Value>>> index) {
        List<Value> found = new ArrayList<>(2);
        found.add(value);
        // Most values are offered to none, and need no set.
        Collection<Value> seen = found;
        for (int i = 0; i < found.size(); i++) {
            Value next = found.get(i);
            if (Unknown.isFirstOfItsCode(next)) {
                addIfNew(Unknown.CODE.like(next, 0), found, seen);
            }
            for (List<Value> key : Unknown.CODE.is(next) ? List.<List<Value>>of() : index.apply(List.of(next))) {
                seen = seen instanceof Set ? seen : new HashSet<>(found);
                addIfNew(key.getFirst(), found, seen);
            }
        }
        return found;
    }

    private static void addIfNew(Value value, List<Value> found, Collection<Value> seen) {
        if (seen instanceof Set ? seen.add(value) : !seen.contains(value)) {
            found.add(value);
        }
    }

    /** The own fills of an item, if {@link Directory} has found that they have lost their row. */
    static List<Mark> lostFills(State item) {
        return item.inputs.stream().anyMatch(input -> input.claim().cell(LOST) != null) ? item.marks : List.of();
    }

    /** Whether a key has shown what it stands for. */
    public boolean isFound(Value placeholder) {
        return decided(placeholder, FOUND) != null && decided(placeholder, DOUBTED) == null;
    }

    /** The fill or the neighbour's offer that counts, or null. */
    @Nullable
    Cell fill(Value id) {
        List<Cell> fills = id.isReal() ? List.of() : fills(id);
        return fills.isEmpty() || clash(id) != null ? null : fills.getFirst();
    }

    /** The fill or the neighbour's offer by which it would have a real id if no row here had its name; or null. */
    public @Nullable Cell toldId(Value placeholder) {
        Value value = placeholder;
        for (int hops = 0; hops < MOST_HOPS && Unknown.canBeBound(value); hops++) {
            List<Cell> fills = fills(value);
            if (fills.isEmpty()) {
                break;
            } else if (fills.getFirst().value().isReal()) {
                return fills.getFirst();
            }
            value = fills.getFirst().value();
        }
        return null;
    }

    /** What {@link #FOUND} holds for a value. */
    Cell offer(Cell by) {
        return new Cell(
                by.value(),
                Cell.Kind.ENTERED,
                Cell.Verb.INSERT,
                by.author(),
                by.age(),
                by.causes(),
                Stamps.NONE,
                by.taint(),
                Route.of(plan.bindings.place(Binding.OFFER)),
                Tau.NONE,
                null);
    }
}
