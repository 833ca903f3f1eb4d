package org.crosswalk.upgrade;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.meaning.Stamps;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.model.network.FirstDefaults;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.crosswalk.upgrade.OldPage.Write;
import org.crosswalk.upgrade.TranslatedEvents.Item;
import org.jspecify.annotations.Nullable;

/** Translates the values of one old page. Its markers say what each has replaced. */
final class PageCells {
    private record Column(int table, int column) {}

    private final Plan plan;
    private final FirstDefaults defaults;
    private final OldOrigins origins;
    private final TranslatedEvents events;
    private final OldPage page;
    private final Tau stamp;

    /** A marker without a value beside it is in another spelling of a row that the page edits. The log does not say of which. */
    private final Map<Column, Tau> loneMarkers = new HashMap<>();

    PageCells(Plan plan, FirstDefaults defaults, OldOrigins origins, TranslatedEvents events, OldPage page) {
        this.plan = plan;
        this.defaults = defaults;
        this.origins = origins;
        this.events = events;
        this.page = page;
        stamp = origins.stamp(page.stamp());
        for (Write write : page.writes()) {
            for (OldEntry marker : write.entries()) {
                if (marker.ends()
                        && !isOwn(marker)
                        && !write.has(entry -> entry.column() == marker.column() && !entry.ends())) {
                    loneMarkers.merge(
                            new Column(write.table(), marker.column()), origins.stamp(marker.reference()), Tau::max);
                }
            }
        }
    }

    boolean isOwn(OldEntry marker) {
        return marker.reference().origin() == page.stamp().origin();
    }

    /** An insert logged nothing for a NULL. A column that was added after it has the default that it came with. */
    Cell[] of(Item item, Write write, Cell.Verb verb) {
        Rel rel = item.rel();
        Cell[] cells = new Cell[rel.width];
        for (int column = 0; verb == Cell.Verb.INSERT && column < rel.width; column++) {
            if (column >= requireNonNull(page.widths().get(write.table()))) {
                cells[column] = ofDefault(rel, column, defaults.of(plan.peers.get(plan.self), rel.table, column));
            } else if (rel.keyPlace[column] < 0) {
                cells[column] = cell(Value.NULL, verb, rel.place(column), Tau.NONE);
            }
        }
        for (OldEntry entry : write.entries()) {
            int column = entry.column();
            if (!entry.isOfRow() && entry.setsCell()) {
                cells[column] = cell(entry.value(), verb, rel.place(column), saw(item, write, entry));
            } else if (entry.kind() == OldEntry.Kind.DEFAULT) {
                cells[column] = ofDefault(rel, column, entry.value());
            }
        }
        return cells;
    }

    /** A default is logged only if the column has another now. */
    private @Nullable Cell ofDefault(Rel rel, int column, Value value) {
        return value.equals(rel.firstDefault(column))
                ? null
                : cell(value, Cell.Verb.INSERT, rel.place(column), Tau.NONE)
                        .with(value, value.isReal() ? Cell.Kind.DEFAULT : Cell.Kind.NULL);
    }

    /** The age up to which a value replaces those of others. A NULL also goes on hiding what earlier own values did. */
    Tau saw(Item item, Write write, OldEntry value) {
        if (value.beatsOthers()) {
            return stamp.previous().txn();
        }
        int column = value.column();
        Tau marked = origins.latest(
                write, marker -> marker.ends() && marker.column() == column && (value.clears() || !isOwn(marker)));
        Tau earlier = value.clears()
                ? events.last(item, column)
                        .map(edit -> edit.body().cells()[column].saw())
                        .orElse(Tau.NONE)
                : Tau.NONE;
        return Tau.max(Tau.max(marked, earlier), loneMarkers.getOrDefault(new Column(write.table(), column), Tau.NONE));
    }

    Cell cell(Value value, Cell.Verb verb, int place, Tau saw) {
        Cell.Kind kind = value instanceof Value.Null
                ? Cell.Kind.NULL
                : Unknown.BLANK.is(value) ? Cell.Kind.PLACEHOLDER : Cell.Kind.ENTERED;
        return new Cell(
                value,
                kind,
                verb,
                stamp,
                stamp,
                Stamps.of(stamp),
                Stamps.of(stamp),
                plan.atlas.taint(plan.self),
                Route.of(place),
                saw,
                null);
    }
}
