package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.crosswalk.core.program.Taint;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * An own edit that knows its row only by a key, or a placeholder only by an old name. It is an item of a hidden table, whose rule
 * looks these up and passes the edit on. So replay addresses it anew whenever the past changes.
 *
 * @param asOf the transaction before which the key is looked up
 * @param seen the latest insert that its author saw in the row. A fill has 0 if it is for any row that gets its placeholder
 * @param body its birth is 0 unless it is an own row's or a binding's
 */
public record KeyedEdit(Rel rel, List<Value> key, Tau asOf, Tau seen, int kind, Claim body) {
    /** What it passes on counts as entered here. All other sources are odd. */
    public static final int SOURCE = 2;

    /** From here on an old name keeps its meaning, whatever becomes of its row's UNIQUE values. */
    private static final Tau UPGRADE = Tau.stamp(Tau.FIRST_NEW_CLOCK, 0);

    public Claim asClaim(Tau stamp) {
        Cell support = Cell.bare(new Value.Int(kind), asOf, Route.EMPTY)
                .seeing(body.latest())
                .before(body.exists() ? body.support() : null);
        List<Home> address =
                List.of(new Home(rel.index, body.birth(), key, false), new Home(rel.index, seen, List.of(), false));
        return new Claim(stamp, support, address, stamp, body.depth(), body.flags(), Tau.NONE, body.cells());
    }

    private static KeyedEdit of(Plan plan, Claim claim) {
        Home row = claim.homes().getFirst();
        Cell support = claim.support();
        return new KeyedEdit(
                plan.rels.get(row.table()),
                row.key(),
                support.age(),
                claim.homes().getLast().birth(),
                (int) ((Value.Int) support.value()).value(),
                new Claim(
                        row.birth(),
                        support.next(),
                        List.of(),
                        support.saw(),
                        claim.depth(),
                        claim.flags(),
                        Tau.NONE,
                        claim.cells()));
    }

    static void speak(Speaker speaker) {
        if (speaker.tables.world.sibling(speaker.rel, speaker.key).live(speaker.rel) instanceof Life life) {
            KeyedEdit edit = of(speaker.plan, life.statements.getFirst().claim());
            if (life.birth.equals(speaker.txn)) {
                edit.passOn(speaker);
            }
            if (edit.rel.isBindings && edit.kind == State.EDIT && edit.seen.isSome()) {
                edit.endFillWithItsRow(speaker);
            }
        }
    }

    /** An old correction finds no row if an earlier release has dropped its mapping. It is for the older row that an edition first brings back. */
    static List<Mark> addressedTo(Claim row, List<Mark> marks) {
        return marks.stream()
                .map(mark -> mark.birth().isNone()
                                && mark.stamp().isOld()
                                && row.exists()
                                && row.birth().isBefore(mark.stamp())
                        ? new Mark(row.birth(), mark.column(), mark.cell())
                        : mark)
                .toList();
    }

    /** Without a row it stays under its key, where a correction is listed as an orphan. */
    private void passOn(Speaker speaker) {
        Tables then = speaker.tables.before(asOf);
        List<Value> spelled = spelled(speaker);
        List<Image.Piece> parts = body.birth().isNone() ? meant(then, spelled) : List.of();
        Cell[] cells = body.cells().clone();
        for (int c = 0; c < cells.length; c++) {
            if (cells[c] instanceof Cell cell) {
                Cell respelled = cell.with(respelled(speaker, cell.age(), c, cell.value()), cell.kind());
                cells[c] = (asOf.isOld() || parts.isEmpty() || cell.kind() == Cell.Kind.NULL
                                ? respelled
                                : seeingExactly(respelled, then.row(rel, spelled), c))
                        .seeing(saw(parts, c));
            }
        }
        if (kind == State.EDIT
                && !rel.isBindings
                && then.row(rel, spelled) instanceof Image row
                && meetsAHiddenRow(then, row, cells)) {
            enterAnew(speaker, row, cells);
            return;
        }
        parts.forEach(part -> send(
                speaker,
                rel,
                part.key(),
                kind,
                new Claim(part.life().birth, null, List.of(), latest(part), 0, body.flags(), Tau.NONE, cells)));
        parts.forEach(part -> keepFoundIds(speaker, then, part));
        if (parts.isEmpty()) {
            send(
                    speaker,
                    rel,
                    spelled,
                    kind,
                    body.is(Claim.MOVED) ? moved(speaker, then, cells) : body.withCells(cells));
        }
    }

    private boolean meetsAHiddenRow(Tables then, Image row, Cell[] typed) {
        List<Value> next = keyBy(row, typed);
        return !next.equals(row.parts().getFirst().key())
                && then.ghosts(rel, next).stream().anyMatch(ghost -> ghost.life().isHidden);
    }

    private List<Value> keyBy(Image row, Cell[] typed) {
        List<Value> next = new ArrayList<>(row.parts().getFirst().key());
        for (int column : rel.key) {
            if (column < typed.length && typed[column] instanceof Cell cell) {
                next.set(rel.keyPlace[column], cell.value());
            }
        }
        return List.copyOf(next);
    }

    /** As for any row that is moved in the place of a hidden one, which a picture cannot know of. */
    private void enterAnew(Speaker speaker, Image row, Cell[] typed) {
        Tau stamp = speaker.txn;
        Cell[] cells = new Cell[rel.width];
        for (int c = 0; c < cells.length; c++) {
            Cell given = c < typed.length && typed[c] != null ? typed[c] : row.winner(c);
            cells[c] = rel.keyPlace[c] < 0 && given.kind() == Cell.Kind.ENTERED
                    ? inserted(speaker, given.value(), c)
                    : null;
        }
        row.parts().stream()
                .filter(Image.Piece::takesEdits)
                .forEach(part -> send(
                        speaker,
                        rel,
                        part.key(),
                        State.ERASE,
                        new Claim(part.life().birth, null, List.of(), seen, 0, 0, Tau.NONE, new Cell[0])));
        Tau birth = stamp.inRound((int) ((Value.Int) speaker.key.getLast()).value());
        Cell exists = inserted(speaker, Claim.ENTERED, rel.key[0]);
        send(
                speaker,
                rel,
                keyBy(row, typed),
                State.START,
                new Claim(birth, exists, List.of(), stamp, 0, 0, Tau.NONE, cells));
    }

    private Cell inserted(Speaker speaker, Value value, int column) {
        Tau stamp = speaker.txn;
        Stamps own = Stamps.of(stamp);
        Taint taint = speaker.plan.atlas.taint(stamp.origin());
        Route route = Route.of(rel.place(column));
        return new Cell(
                value, Cell.Kind.ENTERED, Cell.Verb.INSERT, stamp, stamp, own, own, taint, route, Tau.NONE, null);
    }

    private List<Value> spelled(Speaker speaker) {
        return IntStream.range(0, key.size())
                .mapToObj(i -> respelled(speaker, asOf, rel.key[i], key.get(i)))
                .toList();
    }

    /** The insert of an own row that has a new key. It keeps the birth, and the ages of the values, of the row that the edit before it takes away. */
    private Claim moved(Speaker speaker, Tables then, Cell[] cells) {
        long place = ((Value.Int) speaker.key.getLast()).value();
        Image former = at(speaker, asOf.clock(), place - 1) instanceof KeyedEdit leaving
                ? then.row(rel, leaving.spelled(speaker))
                : null;
        if (former == null || !(former.own() instanceof Image.Piece own)) {
            return body.withCells(cells);
        }
        for (int c = 0; c < cells.length; c++) {
            if (cells[c] instanceof Cell cell
                    && former.cells().get(c).stream()
                                    .filter(old -> old.value().equals(cell.value()))
                                    .findFirst()
                                    .orElse(null)
                            instanceof Cell taken) {
                Tau age = taken.age();
                cells[c] = new Cell(
                        cell.value(),
                        cell.kind(),
                        cell.verb(),
                        age,
                        age,
                        cell.causes(),
                        cell.needs(),
                        cell.taint(),
                        cell.route(),
                        taken.saw(),
                        null);
            }
        }
        return new Claim(own.life().birth, body.support(), List.of(), body.latest(), 0, body.flags(), Tau.NONE, cells);
    }

    /** Readers know a row by another birth while its first insert is held. An update is then for the row of its own time. */
    private Tau latest(Image.Piece part) {
        return kind == State.EDIT && part.life().isLive() ? asOf : body.latest();
    }

    /** An edited row is no longer bound by a key. So the value that a key had shown its placeholder to be is filled in as well. */
    private void keepFoundIds(Speaker speaker, Tables then, Image.Piece part) {
        for (int i = 0; kind == State.EDIT && !rel.isBindings && i < key.size(); i++) {
            Value id = part.key().get(i);
            if (!rel.isReference[rel.key[i]]
                    && Unknown.isNameless(id)
                    && then.binding.isFound(id)
                    && then.binding.resolve(id).isReal()) {
                Tau stamp = speaker.txn;
                Rel bindings = speaker.plan.bindings;
                Cell fill = new Cell(
                        then.binding.resolve(id),
                        Cell.Kind.ENTERED,
                        Cell.Verb.CORRECTION,
                        stamp,
                        stamp,
                        Stamps.of(stamp),
                        Stamps.of(stamp),
                        speaker.plan.atlas.taint(stamp.origin()),
                        Route.of(bindings.place(Binding.OFFER)),
                        Tau.NONE,
                        null);
                send(
                        speaker,
                        bindings,
                        Binding.keyOf(id),
                        State.EDIT,
                        new Mark(Binding.BIRTH, Binding.OFFER, fill).asClaim(Binding.WIDTH, Tau.NONE));
            }
        }
    }

    /** A reference to a row that has its id only by a binding goes by the placeholder. */
    private Value respelled(Speaker speaker, Tau when, int column, Value value) {
        Tables tables = speaker.tables;
        Tables then = tables.before(when);
        if (value.isReal()
                && then.plan.parentWithId(rel, column) instanceof Rel table
                && parent(speaker, then, when, table, value) instanceof Image parent
                && parent.witnesses().stream()
                        .noneMatch(witness -> witness.part().key().getFirst().isReal())) {
            return then.binding.local(parent.parts().getFirst().key().getFirst());
        }
        return named(tables.before(Tau.min(when, UPGRADE)), value);
    }

    /** The row that had an id before a transaction, or that gets it from one of the fills with which that begins. */
    private static @Nullable Image parent(Speaker speaker, Tables then, Tau txn, Rel table, Value id) {
        Image row = then.row(table, List.of(id));
        for (int place = 0;
                row == null && at(speaker, txn.clock(), place) instanceof KeyedEdit fill && fill.rel.isBindings;
                place++) {
            if (fill.body.cell(Binding.OFFER) instanceof Cell offer
                    && offer.value().equals(id)) {
                row = then.row(table, fill.spelled(speaker));
            }
        }
        return row;
    }

    private static @Nullable KeyedEdit at(Speaker speaker, long clock, long place) {
        List<Value> item = List.of(new Value.Int(clock), new Value.Int(place));
        return speaker.tables.world.state(speaker.rel, item).live(speaker.rel) instanceof Life life
                ? of(speaker.plan, life.statements.getFirst().claim())
                : null;
    }

    /** An old name that leads to a row by its real UNIQUE values, if it has any. */
    public static Optional<Value> nameOf(Plan plan, Table table, List<Value> row) {
        return table.uniques().stream()
                .filter(unique ->
                        table.key().size() == 1 && unique.stream().map(row::get).allMatch(Value::isReal))
                .findFirst()
                .map(unique -> plan.oldNames.ofCode(
                        plan.peers.get(plan.self),
                        plan.atlas.numbers.withFirstColumns(plan.rel(table.name()).id),
                        unique,
                        Lists.transform(unique, row::get)));
    }

    /** An old name stands for the row that had certain UNIQUE values. Any other value is itself. */
    public static Value named(Tables tables, Value name) {
        if (!Unknown.NAMED.is(name)) {
            return name;
        }
        List<Value> ids = idsOfRowsNamed(tables, name, Rel.entryOf(name));
        if (ids.isEmpty() && tables.plan.owners.stream().allMatch(owner -> tables.row(owner, List.of(name)) == null)) {
            ids = idsOfRowsNamed(tables, name, Value.NULL);
        }
        return ids.isEmpty() || ids.contains(name) ? name : ids.getFirst();
    }

    private static List<Value> idsOfRowsNamed(Tables tables, Value name, Value entry) {
        return tables.plan.owners.stream()
                .flatMap(owner -> tables.world.find(requireNonNull(owner.byOldName), List.of(entry)).stream()
                        .map(key -> tables.row(owner, key)))
                .filter(row -> row != null && row.rel().oldNames(row.values()).contains(name))
                .flatMap(row -> row.parts().stream())
                .sorted(Comparator.comparing((Image.Piece part) -> part.life().since)
                        .thenComparingInt(part -> part.key().hashCode()))
                .map(part -> tables.binding.local(part.key().getFirst()))
                .toList();
    }

    /** The latest row that its author can have seen, or else the earliest. */
    private List<Image.Piece> meant(Tables then, List<Value> spelled) {
        Image row = then.row(rel, spelled);
        if (row != null
                && row.own() instanceof Image.Piece own
                && mayHaveSeen(own)
                && (isUpdateOfOwnRow() || onlyWithdrawsAnId(then, row, own))) {
            return List.of(own);
        }
        List<Image.Piece> meant = row == null
                ? List.of()
                : row.parts().stream().filter(part -> part.life().isLive()).toList();
        List<Image.Piece> ghosts = then.ghosts(rel, spelled);
        for (Image.Piece ghost : ghosts) {
            if (meant.stream().noneMatch(this::mayHaveSeen)) {
                meant = ghosts.stream()
                        .filter(other -> other.life().left.equals(ghost.life().left))
                        .toList();
            }
        }
        return meant;
    }

    /** So does the delete of an own row that mappings give under a placeholder, unless children have known it by that. A picture lets it go only with those. */
    private boolean onlyWithdrawsAnId(Tables then, Image row, Image.Piece own) {
        return kind == State.ERASE
                && !asOf.isOld()
                && rel.naming != null
                && row.parts().stream()
                        .filter(part -> !part.equals(own))
                        .allMatch(part -> !part.key().getFirst().isReal() && !hasChildren(then, part.key()));
    }

    private boolean hasChildren(Tables then, List<Value> placeholder) {
        return then.plan.rels.stream()
                .anyMatch(child -> child.table.foreignKeys().stream()
                        .filter(reference -> reference.parent().equals(rel.table.name())
                                && reference.columns().size() == 1
                                && child.mayBeUnknown[reference.columns().getFirst()])
                        .flatMap(reference -> then.world.find(child.access(reference.columns()), placeholder).stream())
                        .anyMatch(key -> then.row(child, key) != null));
    }

    private boolean mayHaveSeen(Image.Piece part) {
        return seen.isNone() || part.life().births.get(0).txn().isAtMost(seen);
    }

    /** In an old log, that says less: an own row is known there by its birth. */
    private boolean isUpdateOfOwnRow() {
        return !asOf.isOld()
                && Arrays.stream(body.cells()).anyMatch(cell -> cell != null && cell.verb() == Cell.Verb.UPDATE);
    }

    /** A picture knows only a time up to which all was seen. A correction goes to the row whose value it has replaced, and so must name that. */
    private static Cell seeingExactly(Cell typed, @Nullable Image row, int column) {
        return row == null
                ? typed
                : row.cells().get(column).stream()
                        .filter(cell -> cell.route().size() > 1
                                || cell.author().origin() != typed.author().origin())
                        .map(Cell::age)
                        .filter(typed.saw()::isAtLeast)
                        .max(Tau::compareTo)
                        .map(typed::seeingOnly)
                        .orElse(typed);
    }

    /** An old marker names one input of a computed value, and not always the latest. */
    private Tau saw(List<Image.Piece> parts, int column) {
        return parts.stream()
                .flatMap(part -> Merge.of(rel, part.key(), part.life()).cells().get(column).stream())
                .filter(cell -> cell.needs().size() > 1 && cell.needs().get(0).isAtMost(body.cells()[column].saw()))
                .map(Cell::age)
                .max(Tau::compareTo)
                .orElse(Tau.NONE);
    }

    /** An old name goes by the key of its source, which a later row may take. */
    private void endFillWithItsRow(Speaker speaker) {
        World world = speaker.tables.world;
        for (Access byId : speaker.plan.byIds) {
            if (world.find(byId, key).stream()
                    .map(row -> world.state(byId.rel(), row).live(byId.rel()))
                    .toList()
                    .stream()
                    .anyMatch(now -> now != null
                            && now.since.equals(speaker.txn)
                            && now.births.get(0).txn().isAfter(asOf))) {
                send(
                        speaker,
                        rel,
                        key,
                        State.UNDO,
                        new Claim(Tau.NONE, null, List.of(), asOf, 0, 0, Tau.NONE, new Cell[0]));
            }
        }
    }

    static void send(Speaker speaker, Rel rel, List<Value> spelling, int event, Claim claim) {
        speaker.erase(new Given(
                speaker.plan.self,
                Plan.SCOUT,
                spelling,
                List.of(new Value.Int(rel.index), Value.NULL),
                event,
                SOURCE,
                claim));
    }
}
