package org.crosswalk.engine;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.admission.Admission;
import org.crosswalk.completion.Visibility;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Opening;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Relation;
import org.crosswalk.protocol.Step;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Chunks;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * Makes one step of more rows than fit in the heap. They are listed on disk, and admitted a few at a time, each piece in a write of
 * its own. Holds do not depend on the order of arrival, so the last piece leaves the tables as one admission would.
 *
 * <p>In between, the store has halves of transactions. Nobody sees them: all of it happens within one turn, and after a crash the
 * peer finishes it before its first.
 */
final class PiecewiseStep {
    /** A row with hidden items of a transaction. */
    private record Due(Stamp carrier, RowId row) {}

    private static final String JOB = "piecewise step";
    private static final String CHANGES = "changes of the piecewise step";

    private final Workspace workspace;
    private final Exchange.Parts parts;
    private final Batch batch;
    private final Visibility visibility;
    private final Steps steps;
    private final int weightOfAPiece;

    /** Writes all changes so far to the store, and lets go of the rows. */
    private final Runnable save;

    PiecewiseStep(Workspace workspace, Visibility visibility, Steps steps, int weightOfAPiece, Runnable save) {
        this.workspace = workspace;
        this.visibility = visibility;
        this.steps = steps;
        this.weightOfAPiece = weightOfAPiece;
        this.save = save;
        parts = workspace.parts;
        batch = parts.batch();
    }

    /** Lists new rows with parents first, and then those that show with children first. So few pieces hold what a later one lifts. */
    void begin(Map<Stamp, Set<RowId>> decided) {
        Map<Integer, Integer> ranks = new HashMap<>();
        for (Relation table : parts.catalogue()
                .parentsFirst(parts.catalogue().peer(parts.policy().self()))) {
            ranks.put(table.id(), ranks.size() + 1);
        }
        Map<Integer, List<Due>> byRank = new TreeMap<>();
        decided.forEach((carrier, rows) -> rows.forEach(row -> {
            int rank = ranks.getOrDefault(row.owner(), 0);
            boolean shows = row.isOfTable()
                    && parts.rows().onlyReading(() -> parts.rows().get(row).shown() != null);
            byRank.computeIfAbsent(shows ? Integer.MAX_VALUE - rank : rank, _ -> new ArrayList<>())
                    .add(new Due(carrier, row));
        }));
        int number = 0;
        for (List<Due> some : Iterables.partition(Iterables.concat(byRank.values()), weightOfAPiece)) {
            batch.put(prefix().fixed32(number++), write(some));
        }
    }

    boolean isUnderWay() {
        return firstFrom(prefix()).isPresent();
    }

    /** Returns the step, unless the tables are as they were. It is stored with the batch as this leaves it. */
    Optional<Step> finish() {
        Encoder key = prefix();
        long weight = weightOfAPiece;
        while (firstFrom(key).isPresent()) {
            save.run();
            List<Due> listed = new ArrayList<>();
            for (Optional<Chunks.Stored> next = firstFrom(key);
                    next.isPresent() && listed.size() < weight;
                    next = firstFrom(key)) {
                key = new Encoder().raw(next.get().key());
                Decoder in = new Decoder(next.get().value());
                listed.addAll(in.list(() -> new Due(Stamp.read(in), RowId.read(in))));
                batch.delete(key);
            }
            List<Due> left = admitSome(listed, weight);
            // Some of the postponed holds may be only for the order of the pieces.
            if (!left.isEmpty() || workspace.admission.hasPostponed()) {
                batch.put(key, write(left));
            }
            weight = Math.max(weightOfAPiece, mostRowsOfAHeldOne(listed));
        }
        long changes = batch.counter(CHANGES);
        batch.setCounter(CHANGES, 0);
        if (changes == 0) {
            batch.forEach(StepParts.key(steps.last() + 1), (part, _) -> batch.delete(part));
            return Optional.empty();
        }
        return Optional.of(steps.addParts(changes));
    }

    /** Returns those that it had no room for. With none, it tries postponed holds. */
    private List<Due> admitSome(List<Due> listed, long mostWeight) {
        long number = steps.last() + 1;
        Opening opening = workspace.opening(visibility);
        int count = 0;
        for (long weight = 0; count < listed.size() && weight < mostWeight; count++) {
            Due due = listed.get(count);
            opening.open(due.row(), due.carrier());
            weight += parts.rows().weightOf(due.row());
        }
        Set<Stamp> named = new HashSet<>();
        if (listed.isEmpty() || !opening.opened().isEmpty()) {
            Admission.Listener merging =
                    (change, before) -> batch.count(CHANGES, steps.parts.merge(number, change, before));
            Admission.Result admitted = listed.isEmpty()
                    ? workspace.admission.retryPostponed(merging)
                    : workspace.admission.admit(opening.opened(), merging);
            admitted.newlyHeld().stream()
                    .filter(held -> !workspace.admission.mayBeNamed(held))
                    .forEach(held -> steps.parts.unname(number, held));
            named.addAll(admitted.transactions());
        }
        // A row is uncovered all at once, in the piece of the first transaction that lists it.
        for (Due due : listed.subList(0, count)) {
            if (!named.contains(due.carrier())
                    && workspace.admission.mayBeNamed(due.carrier())
                    && steps.parts.changes(number, due.row())) {
                named.add(due.carrier());
            }
        }
        named.forEach(transaction -> steps.parts.name(number, transaction));
        return listed.subList(count, listed.size());
    }

    /** Each piece of a held transaction tries all its rows so far. So the next is as large as those, or the cost would be quadratic. */
    private int mostRowsOfAHeldOne(List<Due> listed) {
        return listed.stream()
                .map(Due::carrier)
                .distinct()
                .filter(carrier -> workspace.admission.holdOn(carrier) != null)
                .mapToInt(held -> workspace.admission.rowsOf(held).size())
                .max()
                .orElse(0);
    }

    private Optional<Chunks.Stored> firstFrom(Encoder key) {
        List<Chunks.Stored> found = new ArrayList<>(1);
        batch.scan(prefix(), key, (at, value) -> !found.add(new Chunks.Stored(at, value)));
        return found.stream().findFirst();
    }

    private static Encoder write(List<Due> some) {
        Encoder out = new Encoder();
        return out.list(some, due -> due.row().write(due.carrier().write(out)));
    }

    private static Encoder prefix() {
        return Space.CURSOR.key().text(JOB);
    }
}
