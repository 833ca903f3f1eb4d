package org.crosswalk.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.network.Network;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.protocol.Hold;
import org.crosswalk.protocol.Loss;
import org.crosswalk.protocol.Receipt;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** What this peer knows of one transaction. It can have very many rows, so the caller takes them a few at a time. */
public final class Inquiry {
    private final Core core;
    private final Network network;
    private final Stamp transaction;
    private final boolean isOwn;

    Inquiry(Core core, Network network, Stamp transaction, boolean isOwn) {
        this.core = core;
        this.network = network;
        this.transaction = transaction;
        this.isOwn = isOwn;
    }

    /** Null if this peer would be its origin, and has committed no such transaction. */
    public @Nullable Receipt receipt() {
        if (isOwn && core.log.find(transaction.clock()) == null) {
            return null;
        }
        Hold hold = core.holds.find(transaction);
        if (hold != null || isOwn) {
            return new Receipt(hold == null ? Receipt.State.SHOWN : Receipt.State.HELD, hold);
        }
        if (!core.visibility.hasShown(transaction)) {
            return new Receipt(Receipt.State.NOT_YET, null);
        }
        return new Receipt(rows().isEmpty() ? Receipt.State.UNAFFECTED : Receipt.State.SHOWN, null);
    }

    /** The rows that it has reached here, whether it shows or breaks a constraint. */
    public List<RowId> rows() {
        return core.admission.affectedBy(core.admission.rowsOf(transaction));
    }

    /** What it comes to if another transaction keeps one of its values in these rows from showing, or keeps their row from it. */
    public @Nullable Receipt keptBack(List<RowId> rows) {
        for (RowId row : rows) {
            if (core.holds.count() == 0 && core.rows.get(row).shown() != null) {
                continue;
            }
            Hold onParent = core.admission.holdOnParent(row, core.setup.plan().rules());
            if (onParent != null) {
                return new Receipt(Receipt.State.HELD, onParent);
            }
            Explanation explanation = core.admission.explain(row, Set.of());
            Explanation.Source cause = Stream.concat(
                            Stream.concat(
                                            Stream.of(explanation.existence()),
                                            explanation.cells().stream().map(Explanation.Cell::sources))
                                    .flatMap(this::withheld),
                            awaited(explanation))
                    .findFirst()
                    .orElse(null);
            if (cause != null) {
                String holder = cause.fate().by();
                Stamp stamp = holder == null ? null : Stamp.named(holder, network);
                Hold hold = stamp == null ? null : core.holds.find(stamp);
                return new Receipt(hold == null ? Receipt.State.NOT_YET : Receipt.State.HELD, hold);
            }
        }
        return null;
    }

    /** What is yet to bring a row in which it has a value. */
    private Stream<Explanation.Source> awaited(Explanation row) {
        String stamp = transaction.toString();
        boolean isHidden = row.cells().stream()
                .flatMap(cell -> cell.sources().stream())
                .anyMatch(source -> source.fate().state() == Explanation.State.HIDDEN
                        && source.stamp().equals(stamp));
        return row.existence().stream()
                .filter(source -> isHidden
                        && (source.fate().state() == Explanation.State.HELD
                                || source.fate().state() == Explanation.State.ARRIVING));
    }

    /** Whether it has brought anything to these rows that neither an earlier transaction nor a change of definition has made void. */
    public boolean hasBrought(List<RowId> rows) {
        return isOwn || rows.stream().anyMatch(row -> !core.exchange.tracer().isVoid(transaction, row));
    }

    /** What has lost in these rows, and those of its corrections that have been taken back from them. */
    public List<Loss> losses(List<RowId> rows) {
        Stream<Loss> takenBack = rows.stream()
                .filter(row -> !isOwn && core.rows.get(row).shown() != null)
                .flatMap(row -> core.admission.takenBack(row, transaction).stream());
        return Stream.concat(contested(rows).stream().flatMap(row -> Loss.in(row).stream()), takenBack)
                .toList();
    }

    /** The explanations of those of these rows in which a value may have lost. */
    private List<Explanation> contested(List<RowId> rows) {
        return rows.stream()
                .filter(row -> !isPlain(core.rows.get(row)))
                .map(row -> core.admission.explain(row, Set.of()))
                .toList();
    }

    /** The peers that entered what those of these rows were made from which it has deleted here. */
    public List<String> originsOfDeleted(List<RowId> rows) {
        String name = transaction.name(core.setup.catalogue());
        return contested(rows).stream()
                .filter(row -> row.row() == null)
                .flatMap(row -> row.existence().stream())
                .filter(source -> name.equals(source.fate().by()))
                .map(Explanation.Source::origin)
                .toList();
    }

    /** Its sources in a cell that are held, unless the cell shows the same value all the same. */
    private Stream<Explanation.Source> withheld(List<Explanation.Source> cell) {
        String stamp = transaction.toString();
        return cell.stream()
                .filter(source -> source.fate().state() == Explanation.State.HELD
                        && source.stamp().equals(stamp))
                .filter(held -> cell.stream()
                        .noneMatch(other -> other.fate().state() == Explanation.State.SHOWN
                                && other.value().equals(held.value())));
    }

    /** The placeholders whose ids it has given or taken back. */
    public List<RowId> aliases() {
        return core.admission.rowsOf(transaction).stream()
                .filter(row -> row.kind() == RowId.Kind.ALIAS)
                .toList();
    }

    /** Adds the peers that the mappings carry it to from these rows. */
    public void addRecipients(List<RowId> rows, Set<String> peers) {
        rows.forEach(row -> core.exchange.tracer().addRecipients(transaction, row, peers));
    }

    /** The rows from which a mapping made the value with this witness, if one of the given rows carried it. */
    public List<Explanation> premises(String mapping, Set<Long> witness, List<RowId> rows) {
        return rows.stream()
                .map(row -> core.exchange.tracer().premises(mapping, transaction, witness, row))
                .filter(found -> !found.isEmpty())
                .limit(1)
                .flatMap(List::stream)
                .map(row -> core.admission.explain(core.admission.resolve(row), witness))
                .toList();
    }

    static final int MOST_SEARCHED = 2000;
    private static final int MOST_FOUND = 25;

    static Conflicts among(List<Row> stretch, boolean isLast, Core core) {
        List<Explanation> found = new ArrayList<>();
        int searched = 0;
        while (searched < stretch.size() && found.size() < MOST_FOUND) {
            Row row = stretch.get(searched++);
            Explanation explanation = isPlain(row) ? null : explain(row.id(), core);
            if (explanation != null && explanation.isContested()) {
                found.add(explanation);
            }
        }
        boolean hasEnded = searched == stretch.size() && isLast;
        return new Conflicts(
                found,
                searched,
                hasEnded ? null : stretch.get(searched - 1).id().key());
    }

    /** A row whose placeholder has been filled in is told once, under the key that it has now. */
    private static @Nullable Explanation explain(RowId row, Core core) {
        RowId now = core.admission.resolve(row);
        return now.equals(row) || isPlain(core.rows.get(now)) ? core.admission.explain(now, Set.of()) : null;
    }

    /** Nothing can have lost in a row without a marker and with one value for each cell, and most rows are such. */
    static boolean isPlain(Row row) {
        Map<Integer, Value> values = new HashMap<>();
        List<Value> shown = row.shown();
        // What shows may have ended, and be archived, while that end is held.
        for (int column = 0; shown != null && column < shown.size(); column++) {
            values.put(column, shown.get(column));
        }
        for (Derivation next : row.derivations()) {
            Value value = next.fact().value();
            // A patch's marker may be archived, and so may its row's existence.
            if (next.isLogged() && next.fact().is(Fact.TIED)) {
                return false;
            }
            if (next.parent() == null
                    && !values.computeIfAbsent(next.fact().column(), _ -> value).equals(value)) {
                return false;
            }
        }
        return row.markers().isEmpty() && row.members().isEmpty();
    }
}
