package org.crosswalk.core.tracing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Binding;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Given;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Observer;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.program.Target;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.api.Explanation.Fate;
import org.crosswalk.model.api.Explanation.Source;
import org.crosswalk.model.api.Loss;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;

/** What has become of one transaction in one item, which has these events of it. */
final class RowReceipt {
    /** A value that the transaction has entered, or with {@link Authorship#ROW} the row. */
    private record Entry(Event event, int column, Cell cell) {}

    /** After all transactions, in a round in which mappings run. */
    private static final Tau PRESENT = Tau.stamp(Long.MAX_VALUE - 1, 0).endOfHop();

    private final Traced traced;
    private final ValueSources sources;
    private final Tau txn;
    private final String name;
    private final Row item;
    private final Rel rel;
    private final List<Event> events;
    private final List<Entry> entries = new ArrayList<>();

    /** The key that the row has today, and what shows under that. */
    private final List<Value> key;

    private final @Nullable Image shown;

    RowReceipt(Traced traced, ValueSources sources, Tau txn, Row item, List<Event> events) {
        this.traced = traced;
        this.sources = sources;
        this.txn = txn;
        this.item = item;
        this.events = events;
        name = traced.plan().name(txn);
        rel = item.rel;
        events.stream()
                .filter(event -> Authorship.gives(event.kind) && event.body.isForReaders())
                .forEach(this::addEntries);
        key = traced.resolved(entries.stream()
                .findFirst()
                .flatMap(this::ghostOf)
                .flatMap(ghost -> traced.heirOf(rel, ghost))
                .orElse(item)
                .key);
        shown = rel.isBindings() ? null : traced.visibility().tables().row(rel, key);
    }

    private void addEntries(Event event) {
        IntStream.range(Authorship.ROW, rel.width)
                .filter(column -> column == Authorship.ROW || rel.keyPlace[column] < 0)
                .forEach(column -> Authorship.cells(event.body, column)
                        .filter(cell -> Authorship.of(cell, event.body).equals(txn))
                        .forEach(cell -> entries.add(new Entry(event, column, cell))));
    }

    /** The row that an entry is for, if that has left. */
    private Optional<Life> ghostOf(Entry entry) {
        Claim body = entry.event.body;
        return traced.visibility().state(item).lives(rel).stream()
                .filter(life -> life.births().has(body.birth().isSome() ? body.birth() : body.member()))
                .findFirst()
                .filter(life -> !life.isLive());
    }

    /** Another transaction that keeps one of its entries from showing, or keeps their row from it. */
    Optional<Tau> keptBackBy() {
        Visibility visibility = traced.visibility();
        if (shown == null && !entries.isEmpty() && item.shownBase != item.base) {
            traced.rows().reach(item, Tau.NONE);
        }
        Stream<Event> needed = shown != null || entries.isEmpty() || rel.isBindings()
                ? entries.stream().filter(entry -> !hasShown(entry)).map(Entry::event)
                : item.events.reversed().stream()
                        .filter(event ->
                                event.kind == State.START && item.state().live(rel) != null);
        return needed.filter(event -> event.stands() && !visibility.shows(event))
                .map(traced::hiderOf)
                .findFirst();
    }

    /** Whether it has reached its cell by some route, or the cell has its value all the same. */
    private boolean hasShown(Entry entry) {
        return entry.column == Authorship.ROW
                || entries.stream()
                        .anyMatch(copy -> copy.column == entry.column
                                && traced.visibility().shows(copy.event))
                || (shown != null && shown.winner(entry.column).value().equals(entry.cell.value()));
    }

    /** Whether another origin has since taken away the row that it came to. */
    boolean isRemoved() {
        return shown == null
                && !entries.isEmpty()
                && entries.stream()
                        .allMatch(entry ->
                                ghostOf(entry).filter(this::hasLeftByAnother).isPresent());
    }

    private boolean hasLeftByAnother(Life ghost) {
        return ghost.left().origin() != txn.origin()
                && traced.heirOf(rel, ghost).isEmpty();
    }

    /** The peers whose rows it has deleted here. */
    Stream<String> originsOfDeleted() {
        return events.stream()
                .filter(event -> event.kind == State.ERASE && event.source == State.OWN)
                .flatMap(_ -> Stream.ofNullable(item.stateAt(txn.previous()).live(rel)))
                .flatMap(life -> life.statements().stream())
                .map(statement -> statement.claim().root())
                .filter(root -> root.isSome() && root.origin() != txn.origin())
                .map(root -> traced.plan().peerName(root.origin()));
    }

    /** The peers whose values it has set to NULL here. */
    Stream<String> originsOfCleared() {
        return entries.stream()
                .filter(entry -> entry.event.kind == State.EDIT
                        && entry.event.source == State.OWN
                        && entry.cell.kind() == Cell.Kind.NULL)
                .flatMap(entry -> Stream.ofNullable(item.stateAt(txn.previous()).live(rel))
                        .flatMap(life -> Stream.concat(
                                life.statements().stream().map(statement -> statement.claim()),
                                life.patches().stream()))
                        .flatMap(claim -> Authorship.cells(claim, entry.column)))
                .filter(cell -> cell.kind() == Cell.Kind.ENTERED
                        && cell.author().isSome()
                        && cell.author().origin() != txn.origin())
                .map(cell -> traced.plan().peerName(cell.author().origin()));
    }

    /** Whether it is another peer's delete, and this one has accepted that. */
    boolean isAcceptedDelete() {
        return accepted().anyMatch(event -> event.body.cells().length == 0);
    }

    /** The same for a NULL. */
    boolean isAcceptedNull() {
        return accepted().anyMatch(event -> event.body.cells().length > 0);
    }

    private Stream<Event> accepted() {
        return events.stream()
                .filter(event -> event.kind == State.ERASE
                        && traced.plan().atlas.acceptsDeletes(rel.id, traced.plan().self, txn.origin()));
    }

    /** Its values that do not show, and then those that its insert has displaced. */
    List<Loss> losses() {
        return Stream.concat(lossesInCells().stream(), lostKeys()).toList();
    }

    private List<Loss> lossesInCells() {
        if (entries.isEmpty() || rel.isBindings()) {
            return entries.stream().flatMap(entry -> lostFill(entry).stream()).toList();
        }
        Stream<Loss> ofCorrections = corrections().flatMap(entry -> gone(entry).or(() -> emptied(entry)).stream());
        if (isPlain()) {
            return ofCorrections.toList();
        }
        Explanation row = RowHistory.explain(traced, sources, rel, key);
        List<Loss> contests = Loss.in(row);
        return Stream.of(
                        contests.stream().filter(loss -> loss.isLossOf(name)),
                        overridden(row),
                        beatenNulls(),
                        ofCorrections,
                        inDeletedCopy(),
                        contests.stream().filter(loss -> loss.isDisplacedBy(name)))
                .flatMap(Function.identity())
                .toList();
    }

    /** Most rows have never been edited here, and have one value for each cell. */
    private boolean isPlain() {
        return shown != null
                && shown.parts().size() == 1
                && item.state().marks().isEmpty()
                && item.state().lives(rel).size() == 1
                && shown.parts().getFirst().key().equals(item.key)
                && shown.cells().stream().allMatch(cells -> cells.size() == 1);
    }

    private Stream<Entry> corrections() {
        return entries.stream()
                .filter(entry -> entry.column != Authorship.ROW
                        && entry.cell.isCorrection()
                        && entry.cell.kind() == Cell.Kind.ENTERED);
    }

    /** What another origin has replaced or deleted here. A correction that its row's home has seen and then replaced has arrived. */
    private Stream<Loss> overridden(Explanation row) {
        if (shown != null && shown.own() != null && corrections().findAny().isPresent()) {
            return Stream.empty();
        }
        Explanation.Cell itself = new Explanation.Cell(
                rel.table.columns().get(rel.key[0]).name(),
                row.existence().stream()
                        .map(source -> source.withValue(key.getFirst()))
                        .toList());
        return Stream.concat(row.cells().stream(), Stream.of(itself))
                .flatMap(cell -> cell.sources().stream()
                        .filter(source -> source.transaction().equals(name))
                        .limit(1)
                        .filter(source -> source.fate().state() == Explanation.State.OVERRIDDEN
                                && !String.valueOf(source.fate().by()).startsWith(source.origin() + ":"))
                        .map(source -> new Loss(rel.table, key, cell.column(), source, null, false)));
    }

    /** An update has cleared a cell, and an earlier value of another origin goes on showing there. */
    private Stream<Loss> beatenNulls() {
        return Stream.ofNullable(shown)
                .flatMap(row -> entries.stream()
                        .filter(entry -> entry.column != Authorship.ROW
                                && entry.cell.kind() == Cell.Kind.NULL
                                && !entry.cell.isInsert()
                                && row.cells().get(entry.column).stream()
                                        .anyMatch(cell -> cell.age().equals(txn)))
                        .filter(entry -> row.winner(entry.column) instanceof Cell winner
                                && winner.kind() == Cell.Kind.ENTERED
                                && winner.age().isBefore(txn)
                                && winner.author().origin() != txn.origin())
                        .map(entry -> {
                            String by =
                                    traced.plan().name(row.winner(entry.column).author());
                            return loss(
                                    entry,
                                    new Fate(Explanation.State.LOST, by, "the value of " + by + " beats a NULL"));
                        }));
    }

    /** Values that came when their row had been deleted here. The row may have got another key since, and so have left no hidden copy under this one. */
    private Stream<Loss> inDeletedCopy() {
        return entries.stream()
                .filter(entry -> shown == null && entry.column != Authorship.ROW)
                .flatMap(entry -> ghostOf(entry)
                        .filter(ghost -> ghost.isDeleted() && ghost.left().isBefore(txn) && hasLeftByAnother(ghost))
                        .map(ghost -> removed(entry, ghost.left(), " has deleted the row here"))
                        .stream());
    }

    /** The corrections of a key that its row does not show, unless their origin has given it another since. */
    private Stream<Loss> lostKeys() {
        return events.stream()
                .filter(event -> !rel.isBindings() && Authorship.gives(event.kind))
                .flatMap(event -> Arrays.stream(rel.key)
                        .boxed()
                        .flatMap(column -> Authorship.cells(event.body, column)
                                .filter(cell -> cell.verb() == Cell.Verb.CORRECTION
                                        && cell.author().equals(txn)
                                        && cell.value().isReal())
                                .map(cell -> new Entry(event, column, cell))))
                .flatMap(entry -> lostKey(entry).stream());
    }

    private Optional<Loss> lostKey(Entry entry) {
        Tables tables = traced.visibility().tables();
        List<Image> rows = tables.liveKeysOf(rel, item.key, entry.event.body.birth())
                .flatMap(present -> Stream.ofNullable(tables.row(rel, present)))
                .toList();
        if (rows.isEmpty()
                || rows.stream()
                        .map(row -> row.winner(entry.column))
                        .anyMatch(part -> part.value().equals(entry.cell.value())
                                || (part.author().origin() == txn.origin()
                                        && part.author().isAfter(txn)))) {
            return Optional.empty();
        }
        String present = rel.table.describe(rel.table.key(), rows.getFirst().at(rel.key));
        return Optional.of(loss(entry, new Fate(Explanation.State.LOST, null, "the row is " + present)));
    }

    /** A correction whose row was deleted here, or that has left its cell with nothing later in its place. */
    private Optional<Loss> gone(Entry entry) {
        Optional<Life> deleted = ghostOf(entry).filter(ghost -> ghost.isDeleted() && hasLeftByAnother(ghost));
        if (deleted.isPresent() || shown == null) {
            return deleted.map(ghost -> removed(entry, ghost.left(), " has deleted the row that it was made in"));
        }
        boolean isSucceeded = shown.winner(entry.column).value().equals(entry.cell.value())
                || shown.cells().get(entry.column).stream()
                        .anyMatch(cell -> cell.age().isAtLeast(txn));
        return isSucceeded || entry.event.source == State.OWN
                ? Optional.empty()
                : item.events.reversed().stream()
                        .filter(later -> later.source == entry.event.source
                                && later.txn.isAfter(txn)
                                && traced.visibility().shows(later))
                        .findFirst()
                        .map(later -> removed(entry, later.txn, " has taken it back, or ended what let it through"));
    }

    /** A correction that does not go home, because a mapping makes a NULL of it. */
    private Optional<Loss> emptied(Entry entry) {
        Map<Integer, Mapping> emptying = new TreeMap<>();
        Set<Integer> reached = new HashSet<>();
        if (rel.speaksAbroad()) {
            traced.retrospect().stepAgain(item, false, PRESENT, new Observer() {
                @Override
                public void gives(Given given, Target target, Image[] rows) {
                    if (Authorship.includes(given.claim(), txn)) {
                        reached.add(target.peer);
                    }
                }

                @Override
                public void empties(Target target, Cell value) {
                    if (value.author().equals(txn) && value.value().equals(entry.cell.value())) {
                        emptying.put(target.peer, target.rule.mapping);
                    }
                }
            });
        }
        emptying.keySet().removeAll(reached);
        return emptying.values().stream()
                .findFirst()
                .map(mapping -> loss(
                        entry,
                        new Fate(
                                Explanation.State.LOST,
                                null,
                                "mapping " + mapping.name() + " has made a NULL of it, and so " + mapping.target()
                                        + " keeps its value")));
    }

    /** An id that was filled in, and that its placeholder does not stand for. */
    private Optional<Loss> lostFill(Entry entry) {
        if (entry.column != Binding.OFFER || entry.cell.isInsert()) {
            return Optional.empty();
        } else if (RowHistory.orphans(traced, item).stream()
                .anyMatch(mark -> mark.stamp().equals(txn))) {
            return Optional.of(loss(entry, RowHistory.ORPHANED));
        }
        return traced.visibility().tables().binding.offers(item.key.getFirst()).stream()
                .findFirst()
                .filter(winner -> !winner.value().equals(entry.cell.value())
                        && winner.author().origin() != txn.origin())
                .map(winner -> removed(entry, winner.author(), " has given it the id " + Values.text(winner.value())));
    }

    private Loss removed(Entry entry, Tau by, String how) {
        return loss(
                entry,
                new Fate(
                        Explanation.State.REMOVED,
                        traced.plan().name(by),
                        traced.plan().name(by) + how));
    }

    private Loss loss(Entry entry, Fate fate) {
        Source source = sources.of(List.of(item), entry.column, entry.cell, txn, fate);
        return new Loss(
                rel.table,
                rel.isBindings() ? item.key : key,
                rel.table.columns().get(entry.column).name(),
                source,
                null,
                false);
    }
}
