package org.crosswalk.core.engine;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Mark;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Row;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.protocol.Status;
import org.crosswalk.value.Value;

/** Says why a row is as it is, and which own corrections have found no row. */
final class Explainer {
    private final Core core;
    private final Plan plan;

    Explainer(Core core) {
        this.core = core;
        plan = core.plan;
    }

    Explanation why(Table table, List<Value> key) {
        Rel rel = plan.rel(table.name());
        Tables shown = core.visibility.tables();
        Image live = shown.row(rel, key);
        Image row = live != null
                ? live
                : shown.ghosts(rel, key).stream()
                        .findFirst()
                        .map(ghost -> shown.ghost(rel, ghost))
                        .orElse(null);
        List<Mark> strays = orphans(rel, key);
        List<Explanation.Cell> cells = new ArrayList<>();
        for (int c = 0; c < rel.width; c++) {
            List<Explanation.Source> sources = new ArrayList<>();
            for (Cell cell : row == null || rel.keyPlace[c] >= 0
                    ? List.<Cell>of()
                    : row.cells().get(c)) {
                sources.add(source(cell, live == null ? fateOfGhost(requireNonNull(row)) : fate(cell, live.winner(c))));
            }
            for (Mark stray : strays) {
                if (stray.column() == c) {
                    sources.add(source(
                            stray.cell(),
                            new Explanation.Fate(Explanation.State.ORPHANED, null, "it has found no row")));
                }
            }
            cells.add(new Explanation.Cell(table.columns().get(c).name(), sources));
        }
        List<Explanation.Source> existence = row == null
                ? List.of()
                : row.witnesses().stream()
                        .map(witness -> witness.claim().support())
                        .map(support -> source(
                                support,
                                live == null
                                        ? fateOfGhost(row)
                                        : new Explanation.Fate(Explanation.State.SHOWN, null, null)))
                        .toList();
        return new Explanation(table, key, live == null ? null : List.of(live.values()), existence, cells);
    }

    private Explanation.Fate fateOfGhost(Image ghost) {
        Life life = ghost.life();
        boolean isRenamed =
                core
                        .rows
                        .find(ghost.rel().byBirth, List.of(Rel.entryOfBirth(life.birth)), null, Integer.MAX_VALUE)
                        .stream()
                        .anyMatch(other -> other.state().live(other.rel) instanceof Life next
                                && next.birth.equals(life.birth)
                                && next.since.isAtLeast(life.left));
        return new Explanation.Fate(
                life.isHidden ? Explanation.State.OVERRIDDEN : Explanation.State.REMOVED,
                plan.name(life.left),
                isRenamed
                        ? "the row was renamed"
                        : life.isDeleted ? "the row was deleted here" : "nothing supports the row any more");
    }

    private Explanation.Fate fate(Cell cell, Cell winner) {
        if (cell.value().equals(winner.value())) {
            return new Explanation.Fate(
                    cell == winner ? Explanation.State.SHOWN : Explanation.State.AGREES, null, null);
        }
        String by = plan.name(winner.author());
        return switch (cell.kind()) {
            case ENTERED ->
                new Explanation.Fate(
                        Explanation.State.LOST,
                        by,
                        winner.age().isAfter(cell.age()) ? "that one is later" : "that one ranks higher");
            case REPLACED -> new Explanation.Fate(Explanation.State.OVERRIDDEN, by, "an edit has replaced it");
            default -> new Explanation.Fate(Explanation.State.FILLED, by, "nobody entered it");
        };
    }

    private Explanation.Source source(Cell cell, Explanation.Fate fate) {
        return new Explanation.Source(
                core.visibility.tables().binding.resolve(cell.value()),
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

    /** A correction of a row whose end is held still shows. */
    private List<Mark> orphans(Rel rel, List<Value> key) {
        return new Tables(plan, core.rows.present()).orphans(rel, key).isEmpty()
                ? List.of()
                : core.visibility.tables().orphans(rel, key);
    }

    Status.Rows orphans() {
        List<String> keys = new ArrayList<>();
        for (Rel.Access access : plan.strays) {
            for (Row row : core.rows.isEmpty(access)
                    ? List.<Row>of()
                    : core.rows.find(access, List.of(Value.NULL), null, Integer.MAX_VALUE)) {
                if (!orphans(row.rel, row.key).isEmpty()) {
                    keys.add(row.rel.table.describe(row.rel.table.key(), row.key));
                }
            }
        }
        return new Status.Rows(keys.size(), keys.subList(0, Math.min(keys.size(), 5)));
    }
}
