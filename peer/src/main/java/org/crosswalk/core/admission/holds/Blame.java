package org.crosswalk.core.admission.holds;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.Constraints.Columns;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Binding;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.replay.Tally;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Which writer is to be held for what readers see. */
final class Blame {
    private final Plan plan;
    private final Batch batch;
    private final Rows rows;
    private final Visibility visibility;
    private final RelatedRows related;
    private final Trial trial;

    Blame(Plan plan, Batch batch, Rows rows, Visibility visibility, RelatedRows related, Trial trial) {
        this.trial = trial;
        this.plan = plan;
        this.batch = batch;
        this.rows = rows;
        this.visibility = visibility;
        this.related = related;
    }

    /** A remote writer before an own one, and then the later. */
    Tau worse(Tau one, Tau other) {
        return visibility.isRemote(one) != visibility.isRemote(other)
                ? visibility.isRemote(one) ? one : other
                : Tau.max(one, other);
    }

    /** Of two who claim a UNIQUE value: the lower rank, then a remote one, then the later. */
    Tau weaker(Rel rel, Tau one, Tau other) {
        int order = one.isNone() || other.isNone() ? 0 : Integer.compare(rel.rank(one), rel.rank(other));
        return order == 0 ? worse(one, other) : order < 0 ? one : other;
    }

    /**
     * Whether the row has yet to show an edit that its writer's origin made before the other transaction. The other has then passed both
     * while they waited, and must not leave the readers' sight for a state that was over when it was made.
     */
    boolean isOutdatedFor(Row row, Tau writer, Tau other) {
        if (writer.origin() != other.origin() || !visibility.isRemote(writer) || !writer.isBefore(other)) {
            return false;
        }
        rows.reach(row, writer.txn());
        return row.events.stream()
                .anyMatch(event -> event.txn.origin() == writer.origin()
                        && event.txn.isAfter(writer)
                        && event.txn.isBefore(other.txn())
                        && event.txn.equals(visibility.pendingWave(event.born)));
    }

    /**
     * Whether a parent that a remote writer has ended was back, by a wave that is still hidden, when its child was written. A course does that
     * between its last exam and its next. The child must not leave the readers' sight for that gap.
     */
    boolean wasBackFor(Row parent, Tau remover, Tau child) {
        if (!visibility.isRemote(remover) || !remover.isBefore(child)) {
            return false;
        }
        rows.reach(parent, remover.txn());
        return parent.events.stream()
                .anyMatch(event -> event.kind == State.START
                        && event.body.exists()
                        && event.stands()
                        && event.txn.isAtLeast(remover.txn())
                        && event.txn.isAtMost(child.txn())
                        && visibility.isPending(event.born));
    }

    /**
     * Whether a writer has only given another key to a child that had this parent before a remote writer removed that. So a new code for
     * an exam's course lets no held delete of its student through.
     */
    boolean hasOnlyMoved(Tau writer, Row child, int[] reference, Row parent, Tau remover) {
        if (!visibility.isRemote(remover)
                || !remover.isBefore(writer.txn())
                || !(visibility.tables().row(child.rel, child.key) instanceof Image moved)
                || !moved.support().movers().has(writer.txn())) {
            return false;
        }
        return Arrays.stream(reference)
                .mapToObj(moved::winner)
                .allMatch(cell -> cell.age().isBefore(remover)
                        && parent.state().lives(parent.rel).stream()
                                .anyMatch(life -> life.births().any(cell.parent()::has)));
    }

    /** The items that may have been the parent with these values. */
    List<Row> formerParents(Columns parent, Value[] values) {
        return formerHolders(parent.access(), Constraints.probe(parent, values));
    }

    List<Row> formerHolders(Access access, List<Value> values) {
        return related.everSpelled(access.rel(), access.columns(), values).stream()
                .flatMap(spelling -> access.isKey()
                        ? Stream.of(rows.get(access.rel(), spelling))
                        : related.everListed(access, spelling).stream())
                .toList();
    }

    /** The items whose events decide these columns of a row: its parts, and the bindings of its placeholders. */
    List<Row> items(Row row, int[] columns) {
        Set<Row> items = new LinkedHashSet<>(related.spellings(row));
        visibility.copies().originals(row).forEach(items::add);
        Image image = visibility.tables().row(row.rel, row.key);
        if (image != null) {
            image.parts().forEach(part -> items.add(rows.get(row.rel, part.key())));
        }
        for (int column : columns) {
            Value spelled = row.rel.keyPlace[column] >= 0
                    ? row.key.get(row.rel.keyPlace[column])
                    : image == null ? Value.NULL : image.winner(column).value();
            for (Value value : Unknown.canBeBound(spelled) ? related.everSame(spelled) : List.<Value>of()) {
                if (Unknown.canBeBound(value)) {
                    items.add(rows.get(plan.bindings, Binding.keyOf(value)));
                }
            }
        }
        return List.copyOf(items);
    }

    /** The worst of those who have brought what shows in these columns, or have ended the row. */
    Tau writer(Row row, int[] columns) {
        Image image = visibility.tables().row(row.rel, row.key);
        Tau found = Tau.NONE;
        for (Row item : items(row, columns)) {
            rows.reach(item, image == null || image.witnesses().size() > 1 ? Tau.NONE : Tau.NEVER);
            do {
                for (Event event : item.events) {
                    boolean counts = item.rel.isBindings()
                            ? !event.isFromOwnRules()
                            : image == null ? ends(event) : gives(event, image, columns) && !hasEnded(item, event);
                    found = counts ? worse(found, writer(item, event, image != null, false)) : found;
                }
            } while (!visibility.isRemote(found) && rows.reach(item, item.baseTau));
        }
        return found.isSome() || image == null ? found : anyWriter(row, columns);
    }

    /** A gathered claim that readers no longer see is at no fault. */
    private boolean hasEnded(Row item, Event event) {
        return event.counted && visibility.state(item).statementOf(event.source) == null;
    }

    /** The worst of those who have brought one of the rows that a row is merged from. */
    Tau bringer(Row row, Tau insert) {
        Tau found = Tau.NONE;
        for (Row item : related.spellings(row)) {
            rows.reach(item, Tau.NONE);
            for (Event event : item.events) {
                if (event.kind == State.START
                        && event.body.exists()
                        && event.body.root().equals(insert)) {
                    found = worse(found, writer(item, event, true, false));
                }
            }
        }
        return found.isSome() ? found : writer(row, row.rel.key);
    }

    private Tau anyWriter(Row row, int[] columns) {
        Tau found = Tau.NONE;
        for (Row item : items(row, columns)) {
            rows.reach(item, Tau.NONE);
            for (Event event : item.events) {
                found = worse(
                        found,
                        event.counted && event.kind == State.START
                                ? anyCounter(item, event)
                                : writer(item, event, true, false));
            }
        }
        return found;
    }

    /** A match still shows while its retraction is pending, although the tally no longer has it. */
    private Tau anyCounter(Row item, Event start) {
        return new Tally(batch, Tally.id(item, start.feed(), start.body))
                .ever()
                .map(entry -> visibility.writer(
                        start.body.withMember(entry.member()).heldWith(entry.tau(), entry.sum() < 0), start.feed()))
                .filter(writer -> !visibility.isHeld(writer) && isShown(writer.txn()))
                .reduce(Tau.NONE, this::worse);
    }

    /** Since whom a row has had its values in these columns: a fill, the last update, or else the first insert that still counts. */
    Tau claimant(Row row, int[] columns) {
        Image image = requireNonNull(visibility.tables().row(row.rel, row.key));
        List<Cell> offers = row.rel.naming() == null
                        || !Arrays.equals(
                                row.rel.naming(),
                                Arrays.stream(columns).sorted().toArray())
                        || !Unknown.canBeBound(row.key.getFirst())
                ? List.of()
                : visibility.tables().binding.offers(visibility.tables().binding.local(row.key.getFirst()));
        if (!offers.isEmpty() && !offers.getFirst().isInsert()) {
            return filler(visibility.tables().binding.local(row.key.getFirst()));
        }
        Tau latest = Tau.NONE;
        for (int column : columns) {
            Tau first = Tau.NEVER;
            for (Image.Piece part : image.parts()) {
                Row item = rows.get(row.rel, part.key());
                rows.reach(item, Tau.NONE);
                for (Event event : item.events) {
                    Tau writer = stillGives(item, event, image, column) ? writer(item, event, true, true) : Tau.NONE;
                    first = writer.isNone() ? first : Tau.min(first, writer);
                }
            }
            latest = first.equals(Tau.NEVER) ? latest : Tau.max(latest, first);
        }
        return latest.isSome() ? latest : writer(row, columns);
    }

    /** Who has brought the fill of an id. */
    Tau filler(Value id) {
        Row item = rows.get(plan.bindings, Binding.keyOf(id));
        rows.reach(item, Tau.NONE);
        return item.events.stream()
                .filter(event -> !event.isFromOwnRules())
                .map(event -> writer(item, event, true, true))
                .max(Tau::compareTo)
                .orElse(Tau.NONE);
    }

    private boolean stillGives(Row item, Event event, Image image, int column) {
        if (event.kind == State.END
                || event.kind == State.ERASE
                || (event.source != State.OWN && visibility.state(item).statementOf(event.source) == null)) {
            return false;
        } else if (item.rel.keyPlace[column] >= 0) {
            return event.kind == State.START
                    && event.body.exists()
                    && image.witnesses().stream()
                            .anyMatch(witness -> witness.claim().birth().equals(event.body.birth()));
        }
        return event.body.cells().length > column
                && event.body.cell(column) instanceof Cell given
                && image.cells().get(column).stream()
                        .anyMatch(cell -> agrees(cell, image.winner(column)) && isSame(given, cell));
    }

    /** An equal value that its author has since updated is no longer the row's. */
    private static boolean agrees(Cell cell, Cell winner) {
        return cell.value().equals(winner.value())
                && (winner.isInsert()
                        || cell.author().origin() != winner.author().origin()
                        || !cell.age().isBefore(winner.age()));
    }

    private static boolean ends(Event event) {
        return event.counted
                || (event.kind == State.END && event.body.exists())
                || event.kind == State.ERASE
                || event.kind == State.UNDO;
    }

    @SuppressWarnings("ReferenceEquality") // GONE is a marker.
    private static boolean gives(Event event, Image image, int[] columns) {
        for (int column : columns) {
            Cell shown = image.winner(column);
            Cell given = event.body.cells().length > column ? event.body.cell(column) : null;
            boolean isBare = image.rel().keyPlace[column] >= 0
                    || (shown.kind().compareTo(Cell.Kind.DEFAULT) <= 0 && given == null);
            boolean uncovers = image.rel().keyPlace[column] < 0
                    && !event.counted
                    && event.tau.isAfter(shown.age())
                    && shown.kind() == Cell.Kind.NULL
                    && (given == Cell.GONE || event.kind == State.ERASE || event.kind == State.END);
            if (uncovers
                    || (isBare
                            ? event.kind == State.START && event.body.exists() && isCurrent(event.body, image)
                            : isSame(given, shown))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isCurrent(Claim support, Image image) {
        return image.witnesses().stream()
                .anyMatch(witness -> witness.claim().birth().equals(support.birth()));
    }

    private static boolean isSame(@Nullable Cell chain, Cell shown) {
        for (Cell given = chain; given != null; given = given.next()) {
            if (given.value().equals(shown.value())
                    && (given.age().equals(shown.age()) || given.age().isAgeless())) {
                return true;
            }
        }
        return false;
    }

    /** None if it does not show. For a counted claim it is the worst, or the first, of those who have added matches, or removed them. */
    private Tau writer(Row item, Event event, boolean adds, boolean isFirst) {
        if (event.counted ? event.kind != State.START : !visibility.shows(event) || !event.body.canBeHeld()) {
            return Tau.NONE;
        } else if (!event.counted) {
            return visibility.writer(event);
        }
        Tau found = Tau.NONE;
        for (Tally.Entry entry : matches(item, Tally.id(item, event.feed(), event.body))) {
            Tau by = visibility.writer(
                    event.body.withMember(entry.member()).heldWith(entry.tau(), entry.sum() < 0), event.feed());
            if (entry.sum() > 0 == adds
                    && !visibility.isHeld(by)
                    && (isFirst ? found.isNone() : worse(found, by).equals(by))
                    && isShown(by.txn())) {
                found = by;
            }
        }
        return found;
    }

    /** At least those that show. The others may be any number of held ones. */
    private List<Tally.Entry> matches(Row item, long tally) {
        List<Tally.Entry> tried = trial.triedMatches(tally);
        return visibility
                        .matches()
                        .showsOnly(
                                item,
                                tally,
                                tried.stream().mapToLong(Tally.Entry::sum).sum())
                ? tried
                : new Tally(batch, tally).all();
    }

    private boolean isShown(Tau txn) {
        List<Long> serials = Part.serialsOf(batch, txn);
        return serials.isEmpty() || serials.stream().anyMatch(serial -> !visibility.isPending(serial));
    }
}
