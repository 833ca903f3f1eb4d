package org.crosswalk.core.tracing;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.admission.holds.UnsentColumns;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Mark;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Seen;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.program.Numbers;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.api.Explanation.Fate;
import org.crosswalk.model.api.Explanation.Source;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Every value that has reached one row and still counts, or would, with what has become of it. */
final class RowHistory {
    private static final Fate SHOWN = new Fate(Explanation.State.SHOWN, null, null);
    private static final Fate AGREES = new Fate(Explanation.State.AGREES, null, null);
    static final Fate ORPHANED = new Fate(
            Explanation.State.ORPHANED,
            null,
            "the row that it was made in is no longer there; make the edit again where it belongs, and undo this one");

    private final Traced traced;
    private final ValueSources sources;
    private final Plan plan;
    private final Rel rel;
    private final List<Value> key;
    private final List<Row> items;

    /** By column, or {@link Authorship#ROW}. */
    private final Map<Integer, List<Source>> found = new HashMap<>();

    private RowHistory(Traced traced, ValueSources sources, Rel rel, List<Value> key) {
        this.traced = traced;
        this.sources = sources;
        this.rel = rel;
        this.key = traced.resolved(key);
        plan = traced.plan();
        items = new ArrayList<>(traced.spellings(rel, this.key));
    }

    static Explanation explain(Traced traced, ValueSources sources, Rel rel, List<Value> key) {
        return new RowHistory(traced, sources, rel, key).explain();
    }

    /** The own edits under an item's key that have found no row. A correction of a row whose end is held still shows. */
    static List<Mark> orphans(Traced traced, Row item) {
        return new Tables(traced.plan(), traced.rows().present())
                        .orphans(item.rel, item.key)
                        .isEmpty()
                ? List.of()
                : traced.visibility().tables().orphans(item.rel, item.key);
    }

    private Explanation explain() {
        List<Row> spellings = List.copyOf(items);
        spellings.forEach(item -> orphans(traced, item)
                .forEach(mark -> add(mark.column(), mark.cell(), mark.cell().author(), ORPHANED)));
        Tables shown = traced.visibility().tables();
        Image live = shown.row(rel, key);
        if (live != null) {
            addLive(live);
        }
        List<Image.Piece> ghosts = shown.ghosts(rel, key);
        for (Image.Piece ghost : ghosts) {
            if (ghost.life().isHidden() || (live == null && ghost.equals(ghosts.getFirst()))) {
                addGhost(shown, ghost);
            }
        }
        spellings.forEach(this::addUnseen);
        List<Explanation.Cell> cells = valueColumns()
                .mapToObj(column ->
                        new Explanation.Cell(rel.table.columns().get(column).name(), of(column)))
                .toList();
        return new Explanation(rel.table, key, live == null ? null : List.of(live.values()), of(Authorship.ROW), cells);
    }

    private IntStream valueColumns() {
        return IntStream.range(0, rel.width).filter(column -> rel.keyPlace[column] < 0);
    }

    private void addLive(Image row) {
        addSupports(row, SHOWN, AGREES);
        UnsentColumns unsent = new UnsentColumns(plan, rel.table);
        valueColumns()
                .forEach(column -> Stream.concat(row.cells().get(column).stream(), cleared(row, column))
                        // It only stands in for a value that a limited laptop is not sent, so nobody has entered it.
                        .filter(cell -> cell.kind() != Cell.Kind.DEFAULT || !unsent.has(row.values(), column))
                        .filter(cell -> !isEcho(column, cell, row.cells().get(column)))
                        .forEach(cell -> add(row, column, cell, fate(row, column, cell))));
    }

    /** The last update of a value by its own origin. One that has come through a mapping may be of another row there, and still competes. */
    private static Optional<Tau> corrector(Cell cell, List<Cell> others) {
        if ((cell.route().size() > 1 && !cell.isCorrection()) || cell.kind().compareTo(Cell.Kind.REPLACED) < 0) {
            return Optional.empty();
        }
        return others.stream()
                .filter(other -> !other.isInsert())
                .map(Cell::author)
                .filter(author -> author.origin() == cell.author().origin() && author.isAfter(cell.author()))
                .max(Tau::compareTo);
    }

    /** What comes back of this peer's own value, or of an earlier one, says nothing new, and its way leads through rows that have no part in this one. */
    private boolean isEcho(int column, Cell cell, List<Cell> others) {
        return cell.author().origin() == plan.self
                && cell.route().tables().anyMatch(table -> plan.tables.stream().noneMatch(own -> own.id == table))
                && others.stream()
                        .anyMatch(typed -> typed.route().size() == 1
                                && typed.kind() == Cell.Kind.ENTERED
                                && (agree(column, typed, cell)
                                        || (typed.equals(others.getFirst())
                                                && typed.age().isAfter(cell.age()))));
    }

    private boolean agree(int column, Cell one, Cell other) {
        return sources.valueOf(rel, column, one).equals(sources.valueOf(rel, column, other));
    }

    /** The values that are still claimed, and that an own NULL keeps out of the cell. */
    private static Stream<Cell> cleared(Image row, int column) {
        Tau upTo = row.cells().get(column).stream()
                .filter(cell -> cell.kind() == Cell.Kind.NULL)
                .map(Cell::saw)
                .reduce(Tau.NONE, Tau::max);
        return Stream.concat(
                        row.witnesses().stream().map(Image.Witness::claim),
                        row.parts().stream().flatMap(part -> part.life().patches().stream()))
                .flatMap(claim -> Authorship.cells(claim, column))
                .filter(cell -> cell.kind() == Cell.Kind.ENTERED
                        && cell.route().size() > 1
                        && cell.age().isAtMost(upTo))
                .map(cell -> cell.with(cell.value(), Cell.Kind.REPLACED));
    }

    private void addGhost(Tables shown, Image.Piece piece) {
        Image ghost = shown.ghost(rel, piece);
        Life life = ghost.life();
        String by = plan.name(life.left());
        String how = traced.heirOf(rel, life).isPresent()
                ? " renamed it"
                : life.isDeleted() ? " deleted it" : " deleted or changed what it was made from";
        Fate gone = new Fate(life.isHidden() ? Explanation.State.OVERRIDDEN : Explanation.State.REMOVED, by, by + how);
        Fate cameLater = life.isHidden() ? new Fate(Explanation.State.HIDDEN, by, by + how) : gone;
        addSupports(ghost, gone, gone);
        Image last = life.isDeleted() && lifeBefore(piece) instanceof Life before
                ? shown.ghost(rel, new Image.Piece(piece.key(), before))
                : ghost;
        valueColumns().forEach(column -> {
            List<Cell> cells = Stream.concat(
                            last.cells().get(column).stream()
                                    .filter(cell -> !traced.visibility().isHeld(cell.age())),
                            ghost.cells().get(column).stream())
                    .toList();
            cells.stream()
                    .filter(cell -> corrector(cell, cells).isEmpty())
                    .forEach(cell -> add(ghost, column, cell, cell.age().isAfter(life.left()) ? cameLater : gone));
        });
    }

    /** A row that is deleted loses its updates, so its ghost does not tell what was removed. */
    private @Nullable Life lifeBefore(Image.Piece ghost) {
        Row item = traced.rows().get(rel, ghost.key());
        Tau before = ghost.life().left().previous();
        traced.rows().reach(item, before);
        return item.stateAt(before).live(rel) instanceof Life life
                        && life.births().has(ghost.life().birth())
                ? life
                : null;
    }

    private void addSupports(Image row, Fate ofFirst, Fate ofOthers) {
        row.parts().stream()
                .map(part -> traced.rows().get(rel, part.key()))
                .filter(item -> !items.contains(item))
                .forEach(items::add);
        row.witnesses()
                .forEach(witness -> add(
                        row,
                        Authorship.ROW,
                        witness.claim().support(),
                        of(Authorship.ROW).isEmpty() ? ofFirst : ofOthers));
    }

    /** What is held or has not arrived whole. The readers' checkpoint tells whether any of that is archived. */
    private void addUnseen(Row item) {
        if (item.shownBase != item.base) {
            traced.rows().reach(item, Tau.NONE);
        }
        for (Event event : List.copyOf(item.events)) {
            if (event.stands()
                    && Authorship.gives(event.kind)
                    && event.body.isForReaders()
                    && !traced.visibility().shows(event)) {
                Fate fate = traced.holdOf(traced.hiderOf(event)) instanceof Hold hold
                        ? new Fate(Explanation.State.HELD, hold.transaction(), hold.message())
                        : new Fate(Explanation.State.ARRIVING, null, null);
                IntStream.concat(IntStream.of(Authorship.ROW), valueColumns())
                        .forEach(column -> Authorship.cells(event.body, column)
                                .forEach(cell -> add(column, cell, Authorship.of(cell, event.body), fate)));
            }
        }
    }

    private Fate fate(Image row, int column, Cell cell) {
        Cell winner = row.winner(column);
        if (agree(column, cell, winner)) {
            return of(column).stream().anyMatch(known -> known.fate().equals(SHOWN)) ? AGREES : SHOWN;
        }
        if (corrector(cell, row.cells().get(column)).orElse(null) instanceof Tau last) {
            // Only the undo of the first correction brings this value back.
            String update = plan.name(
                    last.origin() == plan.self
                            ? firstOwnEdit(column, cell, edit -> edit.author().isAfter(cell.author()))
                                    .orElse(last)
                            : last);
            return new Fate(Explanation.State.REMOVED, update, update + " corrected it");
        }
        String by = plan.name(
                cell.kind() == Cell.Kind.REPLACED ? replacer(column, cell).orElse(winner.author()) : winner.author());
        return switch (cell.kind()) {
            case ENTERED -> new Fate(Explanation.State.LOST, by, whyStronger(winner.author(), cell.author()));
            case REPLACED -> new Fate(Explanation.State.OVERRIDDEN, by, by + " replaced it");
            case DEFAULT -> new Fate(Explanation.State.FILLED, by, "an entered value beats a default");
            case PLACEHOLDER, NULL ->
                new Fate(
                        Explanation.State.FILLED,
                        by,
                        winner.value().isReal()
                                ? "a real value beats a placeholder"
                                : "one placeholder stands for both");
        };
    }

    private Optional<Tau> replacer(int column, Cell value) {
        return firstOwnEdit(column, value, edit -> Seen.isReplacedBy(value, edit, plan.atlas));
    }

    /** The first own edit that replaces a value, and is not undone. The row's state remembers only the last. */
    private Optional<Tau> firstOwnEdit(int column, Cell value, Predicate<Cell> replaces) {
        items.forEach(item -> traced.rows().reach(item, value.age()));
        List<Event> own = items.stream()
                .flatMap(item -> item.events.stream())
                .filter(event -> event.stands() && event.source == State.OWN)
                .toList();
        Set<Tau> undone = own.stream()
                .filter(event -> event.kind == State.UNDO)
                .map(event -> event.body.latest())
                .collect(Collectors.toSet());
        return own.stream()
                .flatMap(event -> Authorship.cells(event.body, column))
                .filter(edit -> replaces.test(edit) && !undone.contains(edit.author()))
                .map(Cell::author)
                .min(Tau::compareTo);
    }

    private String whyStronger(Tau winner, Tau loser) {
        Numbers numbers = plan.atlas.numbers;
        return rel.rank(winner) <= rel.rank(loser)
                ? plan.name(winner) + " is later, and the ranks are equal"
                : "%s ranks %s (%d) above %s (%d)"
                        .formatted(
                                numbers.name(plan.self),
                                numbers.name(winner.origin()),
                                rel.rank(winner),
                                numbers.name(loser.origin()),
                                rel.rank(loser));
    }

    /** What nobody has entered, such as a placeholder parent, goes with the transaction that began the row. */
    private void add(Image row, int column, Cell cell, Fate fate) {
        add(column, cell, cell.author().isDated() ? cell.author() : row.life().since(), fate);
    }

    /** The copies of one value are told once. Of two that have come equally far, the names of the mappings decide, and not which came first. */
    private void add(int column, Cell cell, Tau author, Fate fate) {
        if (author.isDated() && (column == Authorship.ROW || !(cell.value() instanceof Value.Null))) {
            Source more = sources.of(items, column, cell, author, fate);
            int place = Iterables.indexOf(of(column), more::isCopyOf);
            if (place < 0) {
                of(column).add(more);
            } else if (goesBefore(more, of(column).get(place))) {
                of(column)
                        .set(
                                place,
                                sources.of(
                                        items,
                                        column,
                                        cell,
                                        author,
                                        of(column).get(place).fate()));
            }
        }
    }

    private static boolean goesBefore(Source copy, Source told) {
        return (copy.fate().equals(told.fate())
                        || (copy.fate().equals(AGREES) && told.fate().equals(SHOWN)))
                && copy.route().size() == told.route().size()
                && copy.route().toString().compareTo(told.route().toString()) < 0;
    }

    private List<Source> of(int column) {
        return found.computeIfAbsent(column, _ -> new ArrayList<>());
    }
}
