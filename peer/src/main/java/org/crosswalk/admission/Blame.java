package org.crosswalk.admission;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.meaning.Binding;
import org.crosswalk.meaning.Cell;
import org.crosswalk.meaning.Claim;
import org.crosswalk.meaning.Image;
import org.crosswalk.meaning.Life;
import org.crosswalk.meaning.Plan;
import org.crosswalk.meaning.State;
import org.crosswalk.meaning.Tau;
import org.crosswalk.meaning.Unknown;
import org.crosswalk.replay.Event;
import org.crosswalk.replay.Row;
import org.crosswalk.replay.Rows;
import org.crosswalk.replay.Tally;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Value;

/** Who is to be held for what readers see. A writer is a transaction, or the {@link Curtain#ECHO} of an own one; 0 is nobody. */
final class Blame {
    private final Plan plan;
    private final Batch batch;
    private final Rows rows;
    private final Curtain curtain;
    private final Kin kin;

    Blame(Plan plan, Batch batch, Rows rows, Curtain curtain, Kin kin) {
        this.plan = plan;
        this.batch = batch;
        this.rows = rows;
        this.curtain = curtain;
        this.kin = kin;
    }

    /** A remote writer before an own one, and then the later. */
    long worse(long one, long other) {
        return isRemote(one) != isRemote(other) ? isRemote(one) ? one : other : Math.max(one, other);
    }

    boolean isRemote(long writer) {
        return writer != 0 && (Tau.origin(writer) != plan.self || Tau.round(writer) == Curtain.ECHO);
    }

    /** The items whose events decide these columns of a row: its parts, and the bindings of its placeholders. */
    List<Row> items(Row row, int[] columns) {
        Set<Row> items = new LinkedHashSet<>(kin.spellings(row));
        Image image = curtain.tables().row(row.rel, row.key);
        if (image != null) {
            image.parts().forEach(part -> items.add(rows.get(row.rel, part.key())));
        }
        for (int column : columns) {
            Value spelled = row.rel.keyPlace[column] >= 0 ? row.key.get(row.rel.keyPlace[column]) : image == null ? Value.NULL : image.winner(column).value();
            for (Value value : Unknown.canBeBound(spelled) ? kin.everSame(spelled) : List.<Value>of()) {
                if (Unknown.canBeBound(value)) {
                    items.add(rows.get(plan.bindings, Binding.keyOf(value)));
                }
            }
        }
        return List.copyOf(items);
    }

    /** The worst of those who have brought what shows in these columns, or have ended the row. */
    long writer(Row row, int[] columns) {
        Image image = curtain.tables().row(row.rel, row.key);
        long found = 0;
        for (Row item : items(row, columns)) {
            rows.reach(item, image == null || image.witnesses().size() > 1 ? 0 : Long.MAX_VALUE);
            do {
                for (Event event : item.events) {
                    boolean counts = item.rel.isBindings ? event.feed() != 1 : image == null ? ends(event) : gives(event, image, columns);
                    found = counts ? worse(found, writer(item, event, image != null, false)) : found;
                }
            } while (!isRemote(found) && rows.reach(item, item.baseTau));
        }
        return found != 0 || image == null ? found : anyWriter(row, columns);
    }

    private long anyWriter(Row row, int[] columns) {
        long found = 0;
        for (Row item : items(row, columns)) {
            rows.reach(item, 0);
            for (Event event : item.events) {
                found = worse(found, event.counted && event.kind == State.START ? anyCounter(item, event) : writer(item, event, true, false));
            }
        }
        return found;
    }

    /** A match still shows while its retraction is pending, although the tally no longer has it. */
    private long anyCounter(Row item, Event start) {
        return new Tally(batch, Tally.id(item, start.feed(), start.body)).taus().map(tau -> curtain.writer(Tau.txn(tau), start.feed()))
                .filter(writer -> !curtain.isHeld(writer) && isShown(Tau.txn(writer))).reduce(0, this::worse);
    }

    /** Since whom a row has had its values in these columns: a fill, the last update, or else the first insert that still counts. */
    long claimant(Row row, int[] columns) {
        Image image = curtain.tables().row(row.rel, row.key);
        List<Cell> offers = row.rel.naming == null || !Arrays.equals(row.rel.naming, Arrays.stream(columns).sorted().toArray()) || !Unknown.canBeBound(row.key.getFirst())
                ? List.of() : curtain.tables().binding.offers(curtain.tables().binding.local(row.key.getFirst()));
        if (!offers.isEmpty() && !offers.getFirst().isInsert()) {
            return filler(curtain.tables().binding.local(row.key.getFirst()));
        }
        long latest = 0;
        for (int column : columns) {
            long first = Long.MAX_VALUE;
            for (Image.Piece part : image.parts()) {
                Row item = rows.get(row.rel, part.key());
                rows.reach(item, image.parts().size() + image.witnesses().size() > 2 ? 0 : image.winner(column).age());
                for (Event event : item.events) {
                    long writer = stillGives(item, event, image, column) ? writer(item, event, true, true) : 0;
                    first = writer == 0 ? first : Math.min(first, writer);
                }
            }
            latest = first == Long.MAX_VALUE ? latest : Math.max(latest, first);
        }
        return latest != 0 ? latest : writer(row, columns);
    }

    /** Who has brought the fill of an id. */
    long filler(Value id) {
        Row item = rows.get(plan.bindings, Binding.keyOf(id));
        rows.reach(item, 0);
        return item.events.stream().filter(event -> event.feed() != 1).mapToLong(event -> writer(item, event, true, true)).max().orElse(0);
    }

    private boolean stillGives(Row item, Event event, Image image, int column) {
        if (event.kind == State.END || event.kind == State.ERASE || event.source != State.OWN && curtain.state(item).statementOf(event.source) == null) {
            return false;
        } else if (item.rel.keyPlace[column] >= 0) {
            return event.kind == State.START && event.body.exists() && image.witnesses().stream().anyMatch(witness -> witness.claim().birth() == event.body.birth());
        }
        return event.body.cells().length > column && event.body.cells()[column] instanceof Cell given && image.cells().get(column).stream()
                .anyMatch(cell -> cell.value().equals(image.winner(column).value()) && isSame(given, cell));
    }

    private static boolean ends(Event event) {
        return event.counted || event.kind == State.END && event.body.exists() || event.kind == State.ERASE || event.kind == State.UNDO;
    }

    private static boolean gives(Event event, Image image, int[] columns) {
        for (int column : columns) {
            Cell shown = image.winner(column);
            Cell given = event.body.cells().length > column ? event.body.cells()[column] : null;
            boolean isBare = image.rel().keyPlace[column] >= 0 || shown.kind().compareTo(Cell.Kind.DEFAULT) <= 0 && given == null;
            boolean uncovers = image.rel().keyPlace[column] < 0 && !event.counted && event.tau > shown.age() && shown.kind() == Cell.Kind.NULL
                    && (given == Cell.GONE || event.kind == State.ERASE || event.kind == State.END);
            if (uncovers || (isBare ? event.kind == State.START && event.body.exists() && isCurrent(event.body, image) : isSame(given, shown))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isCurrent(Claim support, Image image) {
        return image.witnesses().stream().anyMatch(witness -> witness.claim().birth() == support.birth());
    }

    private static boolean isSame(Cell chain, Cell shown) {
        for (Cell given = chain; given != null; given = given.next()) {
            if (given.value().equals(shown.value()) && (given.age() == shown.age() || Tau.clock(given.age()) == 1)) {
                return true;
            }
        }
        return false;
    }

    /** 0 if it does not show. For a counted claim it is the worst, or the first, of those who have added matches, or removed them. */
    private long writer(Row item, Event event, boolean adds, boolean isFirst) {
        if (event.counted ? event.kind != State.START : !curtain.shows(event)) {
            return 0;
        } else if (!event.counted) {
            return curtain.writer(event);
        }
        long found = 0;
        for (Tally.Entry entry : new Tally(batch, Tally.id(item, event.feed(), event.body)).all()) {
            long by = curtain.writer(Tau.txn(entry.tau()), event.feed());
            if (entry.sum() > 0 == adds && !curtain.isHeld(by) && (isFirst ? found == 0 : worse(found, by) == by) && isShown(Tau.txn(by))) {
                found = by;
            }
        }
        return found;
    }

    private boolean isShown(long txn) {
        return !curtain.pending.containsValue(txn) || Part.allOf(batch, txn).stream().anyMatch(part -> !curtain.isPending(part.serial()));
    }

    /**
     * The first remote transaction that shows in an item and cannot do without a held one, or 0. It updates a row that only that one
     * supports, brings a value that was computed from it, or takes a key that only its hold keeps.
     */
    long follower(Row row) {
        long[] first = {0};
        curtain.fold(row, (shown, event) -> {
            if (first[0] == 0 && !event.counted && Tau.origin(event.tau) != plan.self && follows(row, shown, event)) {
                first[0] = Tau.txn(event.tau);
            }
        });
        return first[0];
    }

    private boolean follows(Row row, State shown, Event event) {
        if (event.body.needs(Tau.txn(event.tau)).any(curtain::isHeld)) {
            return true;
        } else if (row.rel.isBindings || event.kind != State.START && event.kind != State.CHANGE || !event.body.isForReaders()
                || row.shownBase == row.base && row.events.stream().noneMatch(other -> other.tau < event.tau && curtain.isHeld(curtain.writer(other)))) {
            return false;
        }
        Life visible = shown.live(row.rel);
        Life before = row.stateAt(Tau.txn(event.tau) - 1).live(row.rel);
        if (event.kind == State.START && event.body.exists()) {
            return visible != null && !visible.births.has(event.body.birth()) && (before == null || !before.births.has(visible.birth))
                    && visible.since < Tau.txn(event.tau);
        }
        return before != null && (visible == null || !visible.births.any(before.births::has)) && Arrays.stream(event.body.cells()).anyMatch(cell -> cell != null && cell != Cell.GONE)
                && (event.body.birth() == 0 || before.births.has(event.body.birth())) && !startsToo(row, Tau.txn(event.tau));
    }

    private boolean startsToo(Row row, long txn) {
        return row.events.stream().anyMatch(other -> Tau.txn(other.tau) == txn && other.kind == State.START && other.body.exists() && curtain.shows(other));
    }
}
