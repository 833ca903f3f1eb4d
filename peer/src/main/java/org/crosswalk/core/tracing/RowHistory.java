package org.crosswalk.core.tracing;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Mark;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.protocol.Explanation.Fate;
import org.crosswalk.protocol.Explanation.Source;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;

/** Every value that has reached one row and still counts, or would, with what has become of it. */
final class RowHistory {
    private static final Fate SHOWN = new Fate(Explanation.State.SHOWN, null, null);

    private final Plan plan;
    private final Rows rows;
    private final Visibility visibility;
    private final Rel rel;
    private final List<Value> key;
    private final List<Source> existence = new ArrayList<>();
    private final List<List<Source>> columns;

    RowHistory(Plan plan, Rows rows, Visibility visibility, Rel rel, List<Value> key) {
        this.plan = plan;
        this.rows = rows;
        this.visibility = visibility;
        this.rel = rel;
        this.key = key;
        columns = Stream.<List<Source>>generate(ArrayList::new).limit(rel.width).toList();
    }

    Explanation explain(List<Mark> orphans) {
        Tables shown = visibility.tables();
        Image live = shown.row(rel, key);
        if (live != null) {
            add(live, SHOWN, (cell, column) -> fate(cell, live.winner(column)));
        } else {
            shown.ghosts(rel, key).stream()
                    .findFirst()
                    .map(ghost -> shown.ghost(rel, ghost))
                    .ifPresent(ghost -> {
                        Fate fate = fateOfGhost(ghost.life());
                        add(ghost, fate, (_, _) -> fate);
                    });
        }
        for (List<Value> spelling : new Tables(plan, rows.present()).spellings(rel, rel.key, key)) {
            addHidden(rows.get(rel, spelling));
        }
        Fate orphaned = new Fate(Explanation.State.ORPHANED, null, "it has found no row");
        orphans.forEach(orphan -> columns.get(orphan.column()).add(source(orphan.cell(), orphaned)));
        List<Explanation.Cell> cells = IntStream.range(0, rel.width)
                .mapToObj(column ->
                        new Explanation.Cell(rel.table.columns().get(column).name(), columns.get(column)))
                .toList();
        return new Explanation(rel.table, key, live == null ? null : List.of(live.values()), existence, cells);
    }

    private void add(Image row, Fate ofRow, BiFunction<Cell, Integer, Fate> ofCell) {
        row.witnesses().forEach(witness -> existence.add(source(witness.claim().support(), ofRow)));
        for (int column = 0; column < rel.width; column++) {
            for (Cell cell :
                    rel.keyPlace[column] >= 0 ? List.<Cell>of() : row.cells().get(column)) {
                columns.get(column).add(source(cell, ofCell.apply(cell, column)));
            }
        }
    }

    /** What is held or has not arrived whole. The readers' checkpoint tells whether any of that is archived. */
    private void addHidden(Row item) {
        if (item.shownBase != item.base) {
            rows.reach(item, Tau.NONE);
        }
        for (Event event : item.events) {
            if (!event.stands() || event.counted || event.kind == State.END || visibility.shows(event)) {
                continue;
            }
            Fate fate = visibility.isHeld(event)
                    ? new Fate(Explanation.State.HELD, plan.name(event.txn), null)
                    : new Fate(Explanation.State.ARRIVING, plan.name(event.txn), null);
            if (event.kind == State.START && event.body.exists()) {
                existence.add(source(event.body.support(), fate));
            }
            for (int column = 0; column < Math.min(rel.width, event.body.cells().length); column++) {
                if (rel.keyPlace[column] < 0
                        && event.body.cell(column) instanceof Cell cell
                        && cell.kind() == Cell.Kind.ENTERED) {
                    addUnlessKnown(columns.get(column), source(cell, fate));
                }
            }
        }
    }

    private static void addUnlessKnown(List<Source> sources, Source more) {
        if (sources.stream()
                .noneMatch(known -> known.transaction().equals(more.transaction())
                        && known.value().equals(more.value()))) {
            sources.add(more);
        }
    }

    private Fate fateOfGhost(Life life) {
        boolean isRenamed =
                rows.find(rel.byBirth, List.of(Rel.entryOfBirth(life.birth)), null, Integer.MAX_VALUE).stream()
                        .anyMatch(other -> other.state().live(rel) instanceof Life next
                                && next.birth.equals(life.birth)
                                && next.since.isAtLeast(life.left));
        String because = life.isDeleted ? "the row was deleted here" : "nothing supports the row any more";
        return new Fate(
                life.isHidden ? Explanation.State.OVERRIDDEN : Explanation.State.REMOVED,
                plan.name(life.left),
                isRenamed ? "the row was renamed" : because);
    }

    private Fate fate(Cell cell, Cell winner) {
        if (cell.value().equals(winner.value())) {
            return cell.equals(winner) ? SHOWN : new Fate(Explanation.State.AGREES, null, null);
        }
        String by = plan.name(winner.author());
        return switch (cell.kind()) {
            case ENTERED ->
                new Fate(
                        Explanation.State.LOST,
                        by,
                        rel.rank(winner.author()) > rel.rank(cell.author())
                                ? "that one ranks higher"
                                : "that one is later");
            case REPLACED -> new Fate(Explanation.State.OVERRIDDEN, by, "an edit has replaced it");
            default -> new Fate(Explanation.State.FILLED, by, "nobody entered it");
        };
    }

    private Source source(Cell cell, Fate fate) {
        return new Source(
                visibility.tables().binding.resolve(cell.value()),
                plan.atlas.numbers.name(cell.author().origin()),
                plan.name(cell.author()),
                cell.author().sortable(),
                Instant.ofEpochMilli(cell.author().wallMs()),
                cell.route().size() <= 1 ? List.of() : plan.atlas.mappingsOn(cell.route()::touches),
                List.of(),
                fate,
                false,
                !cell.isInsert());
    }
}
