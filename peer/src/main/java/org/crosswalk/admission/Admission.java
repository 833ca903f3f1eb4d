package org.crosswalk.admission;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.NewColumns;
import org.crosswalk.exchange.Opening;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.network.Mapping;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.protocol.Hold;
import org.crosswalk.protocol.Loss;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.protocol.Step;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Turns the transactions whose turn has come into one atomic change of the tables that breaks no constraint. */
public final class Admission {
    /** The transactions whose effects a step shows, what it changes, and whose holds it lifts or begins. */
    public record Result(
            SortedSet<Stamp> transactions, List<Step.Change> changes, Set<Stamp> lifted, List<Stamp> newlyHeld) {}

    /** Is told of each change, with the row as it has shown so far. */
    public interface Listener {
        void changing(Step.Change change, @Nullable List<Value> before);
    }

    private final Exchange.Parts parts;
    private final Holds holds;
    private final Disputes disputes;
    private final Listing collisions;
    private final Listing orphaned;
    private final Trial.Court court;

    /** A trial with so many rows takes up no further holds that a parent may lift. */
    private final long mostLifted;

    private Consumer<RowId> watcher = _ -> {};

    public Admission(Exchange.Parts parts, Tables tables, Holds holds, long mostLifted) {
        this.mostLifted = mostLifted;
        this.parts = parts;
        this.holds = holds;
        disputes = new Disputes(parts.batch());
        collisions = Listing.collisions(parts.batch());
        orphaned = Listing.orphans(parts.batch());
        court = new Trial.Court(parts, tables, new Touched(parts.batch()), new NewColumns(parts));
    }

    /** From now on, the watcher is told of each row that it has looked at, once the tables have changed. */
    public void watch(Consumer<RowId> rows) {
        watcher = rows;
    }

    /** Decides the holds around the rows whose history has grown, and changes the tables. */
    public Result admit(Map<RowId, Opening.Opened> opened) {
        return admit(opened, (_, _) -> {});
    }

    public Result admit(Map<RowId, Opening.Opened> opened, Listener listener) {
        return admit(opened, listener, false);
    }

    /** Whether a parent has come that more held rows were waiting for than one trial takes. */
    public boolean hasPostponed() {
        return disputes.hasPostponed();
    }

    /** Tries some more of their holds. */
    public Result retryPostponed(Listener listener) {
        return admit(Map.of(), listener, true);
    }

    private Result admit(Map<RowId, Opening.Opened> opened, Listener listener, boolean takesPostponed) {
        Map<Stamp, List<RowId>> named = new HashMap<>();
        Histories histories = new Histories(court);
        List<RowId> causes = new ArrayList<>();
        for (Map.Entry<RowId, Opening.Opened> row : opened.entrySet()) {
            for (Stamp stamp : row.getValue().named) {
                named.computeIfAbsent(stamp, _ -> new ArrayList<>()).add(row.getKey());
            }
            if (row.getKey().isOfTable() || hasNewBindings(histories.of(row.getKey()))) {
                causes.add(row.getKey());
            }
        }
        Set<RowId> rows = new LinkedHashSet<>();
        histories.addAffected(causes, rows);
        court.touched().add(named);
        Set<Stamp> wereHeld = new TreeSet<>();
        if (takesPostponed) {
            Trial empty = new Trial(court, histories);
            disputes.visitPostponed(id -> {
                reopen(id, empty, rows, wereHeld);
                return rows.size() < mostLifted;
            });
        }
        Trial trial;
        Map<RowId, View> views;
        while (true) {
            trial = new Trial(court, histories);
            views = trial.run(rows);
            // Where there is a fault, the past decides who is held and what shows instead.
            if (!trial.accused().isEmpty() && histories.thaw()) {
                histories = new Histories(court);
            } else if (!reopen(trial, named.keySet(), rows, wereHeld) && !(isStale() && rows.addAll(changed(views)))) {
                break;
            }
        }
        List<Stamp> newlyHeld = trial.accused().isEmpty()
                ? List.of()
                : record(Verdict.of(trial, parts.catalogue(), parts.policy()), wereHeld);
        wereHeld.forEach(holds::remove);
        Map<RowId, Step.Change> changes = court.tables().show(views, listener);
        Orphans orphans = new Orphans(court);
        for (View view : views.values()) {
            boolean collides = view.hasLosers()
                    && view.values() != null
                    && Loss.in(explain(view, Set.of())).stream().anyMatch(Loss::isCollision);
            collisions.note(view.relation.table(), view.id.key(), collides);
            orphaned.note(view.relation.table(), view.id.key(), orphans.cause(view) != null);
        }
        rows.forEach(watcher);
        new OrphanedFills(court, orphaned, orphans).note(opened.keySet(), histories);
        return new Result(
                authors(opened, changes, trial, views, wereHeld),
                new ArrayList<>(changes.values()),
                wereHeld,
                newlyHeld);
    }

    /** Decides again what these rows show, and the holds around them. */
    public Result readmit(List<Row> rows) {
        Map<RowId, Opening.Opened> opened = new LinkedHashMap<>();
        rows.stream().map(Row::id).filter(RowId::isOfTable).forEach(row -> opened.put(row, new Opening.Opened()));
        return admit(opened);
    }

    /** Whether a step may name it as shown. */
    public boolean mayBeNamed(Stamp transaction) {
        return !transaction.isRepair() && (parts.policy().isOwn(transaction) || holds.get(transaction) == null);
    }

    /** Takes note of what another has stored, on a branch that is merged. */
    public void adopt(Admission other) {
        disputes.adopt(other.disputes);
    }

    /** Whether any row may show what an earlier definition made of it. */
    public boolean isStale() {
        return court.tables().areStale();
    }

    public void setStale(boolean stale) {
        court.tables().setStale(stale);
    }

    /** For when the UNIQUE rules have changed. All rows must be {@linkplain #listUniques listed} before any is admitted. */
    public void forgetUniques() {
        court.tables().forgetUniques();
    }

    /** Lists these rows under their UNIQUE values, and hides those whose values are taken until they are admitted again. */
    public List<Step.Change> listUniques(List<Row> rows) {
        Tables tables = court.tables();
        return rows.stream()
                .map(Row::id)
                .filter(row -> row.isOfTable() && !tables.listUniques(row))
                .map(row -> new Step.Change(tables.relation(row).table(), row.key(), null))
                .toList();
    }

    /** Why the edits of an own transaction are held, or what this peer's own mappings make of them; null if neither is. */
    public Outcome.@Nullable Refused holdOnEdits(Stamp transaction) {
        Holds.Reason reason = holds.get(transaction);
        return reason != null && (reason.direct() || isOfOwnMaking(transaction, reason))
                ? new Outcome.Refused(reason.code(), reason.message())
                : null;
    }

    /** Where neighbours write too, a fault may be that of an echo which has yet to follow the transaction. */
    private boolean isOfOwnMaking(Stamp transaction, Holds.Reason reason) {
        Relation table = court.tables().relation(reason.row());
        boolean isOfValue = reason.code().equals(Violation.Reason.TYPE.code())
                || reason.code().equals(Violation.Reason.CHECK.code());
        List<String> writers = parts.catalogue().network().mappings().stream()
                .filter(mapping -> mapping.target().equals(table.peer()))
                .filter(mapping ->
                        mapping.head().stream().anyMatch(atom -> atom.table().equals(table.table())))
                .map(Mapping::source)
                .toList();
        return writers.stream().allMatch(table.peer()::equals)
                || (isOfValue && inspect(reason.row()).isLocal())
                || (reason.code().equals(Violation.Reason.UNIQUE.code())
                        && clashesWithLocalRow(reason.row(), transaction));
    }

    /** Whether it would share a UNIQUE value with another row, and neither has anything from a neighbour. */
    private boolean clashesWithLocalRow(RowId row, Stamp transaction) {
        Histories histories = new Histories(court);
        View view = View.unheld(row, histories);
        Overlay unheld =
                new Overlay(court.tables(), each -> View.unheld(each, histories).values());
        rowsOf(transaction).stream()
                .filter(each -> each.isOfTable() && each.owner() == row.owner())
                .forEach(each -> unheld.note(each, View.unheld(each, histories).values()));
        return new Inspection(view).isLocal()
                && view.relation.table().uniques().stream()
                        .map(unique -> Slot.of(view.relation, unique, view.values()))
                        .filter(Objects::nonNull)
                        .flatMap(slot -> unheld.find(slot).stream())
                        .anyMatch(other -> !other.equals(row) && inspect(other).isLocal());
    }

    /** See {@link Inspection#heldEntries}. */
    public Map<Integer, Value> heldEntries(RowId row) {
        return holds.count() == 0 ? Map.of() : inspect(row).heldEntries();
    }

    /** The hold that alone keeps a parent of this row in the tables, if one of these rules needs that parent to send the row on. */
    public @Nullable Hold holdOnParent(RowId row, List<Rule> rules) {
        Stamp keeper = holds.count() == 0 ? null : new HeldParents(this, court.tables(), rules).keeper(row);
        return keeper == null ? null : holds.find(keeper);
    }

    /** This peer's own fills of a placeholder that stand. */
    public List<Spell> fillsOf(Value placeholder) {
        return new Histories(court).of(RowId.alias(placeholder)).fills();
    }

    public @Nullable Hold holdOn(Stamp transaction) {
        return holds.find(transaction);
    }

    /** The row as clients see it, with the facts behind it. */
    public Inspection inspect(RowId row) {
        return new Inspection(shown(row));
    }

    /** The same, with all that has ended if the row has gone. */
    public Inspection inspectWithPast(RowId row) {
        View view = shown(row);
        return new Inspection(view.values() == null && view.histories.thaw() ? shown(row) : view);
    }

    /** The same in words, with those values marked that the witness rests on. */
    public Explanation explain(RowId row, Set<Long> witness) {
        return explain(shown(row), witness);
    }

    /** The corrections of a transaction that a row has had, and has lost again although nothing has replaced them. */
    public List<Loss> takenBack(RowId row, Stamp transaction) {
        shown(row).sources.forEach(source -> parts.rows().thaw(source.row, transaction));
        return new Explainer(shown(row), parts, holds, Set.of(), null)
                .takenBack(transaction)
                .toList();
    }

    /** Where a row shows, once the placeholders in its key are replaced by what they stand for. */
    public RowId resolve(RowId row) {
        return new Histories(court).resolve(row, holds::has);
    }

    /** What a value stands for. */
    public Value resolve(Value value) {
        return new Histories(court).resolve(value, holds::has);
    }

    /** The rows whose history names a transaction. */
    public List<RowId> rowsOf(Stamp transaction) {
        return List.copyOf(court.touched().rowsOf(transaction));
    }

    /** The rows of the tables on which the histories of these can bear. */
    public List<RowId> affectedBy(List<RowId> rows) {
        Histories histories = new Histories(court);
        Set<RowId> affected = new LinkedHashSet<>();
        histories.addAffected(rows, affected);
        return List.copyOf(affected);
    }

    /** A stale row changes even if a trial has only looked at it, and so has to be inspected too. */
    private List<RowId> changed(Map<RowId, View> views) {
        return views.values().stream()
                .filter(view -> !Objects.equals(view.values(), court.tables().get(view.id)))
                .map(view -> view.id)
                .toList();
    }

    /** A further derivation of a binding changes nothing, and many rows may name its placeholder. An alias shows a digest of its spells. */
    private boolean hasNewBindings(History alias) {
        long digest = 0;
        for (Spell spell : alias.spells) {
            Encoder out = spell.fact().source().write(new Encoder().value(spell.value()));
            Unit end = spell.end();
            (end == null ? Stamp.LAST : end.stamp()).write(spell.start().stamp().write(out));
            digest += Hashing.komihash5_0().hashBytesToLong(out.toBytes());
        }
        List<Value> shown = digest == 0 ? null : List.of(new Value.Int(digest));
        boolean isNew = !Objects.equals(shown, alias.row.shown());
        parts.rows().show(alias.row, shown);
        return isNew;
    }

    /** Returns the transactions that were not held before, and leaves in {@code wereHeld} those that no longer are. */
    private List<Stamp> record(Verdict verdict, Set<Stamp> wereHeld) {
        wereHeld.removeAll(verdict.holds().keySet());
        List<Stamp> newlyHeld = verdict.holds().keySet().stream()
                .filter(stamp -> holds.get(stamp) == null)
                .toList();
        verdict.holds().forEach(holds::put);
        verdict.disputes().forEach(disputes::add);
        return newlyHeld;
    }

    private SortedSet<Stamp> authors(
            Map<RowId, Opening.Opened> opened,
            Map<RowId, Step.Change> changes,
            Trial trial,
            Map<RowId, View> views,
            Set<Stamp> lifted) {
        Set<Stamp> found = new HashSet<>(lifted);
        for (Map.Entry<RowId, Opening.Opened> row : opened.entrySet()) {
            List<Stamp> carriers = row.getValue().carriers;
            // A row that several transactions have changed back to what it was still shows them all.
            if (changes.containsKey(row.getKey())
                    || (carriers.size() > 1 && row.getKey().isOfTable())) {
                found.addAll(carriers);
            }
        }
        for (RowId row : changes.keySet()) {
            View view = requireNonNull(views.get(row));
            List<Value> before = trial.scene.actor(row).states.getFirst();
            // A row that needs two transactions appears with the one that comes later, whatever their stamps.
            List<Stamp> bringers = before != null || !lifted.isEmpty() || !view.isResolved()
                    ? List.of()
                    : view.sources.stream()
                            .map(source -> opened.get(source.row.id()))
                            .filter(Objects::nonNull)
                            .flatMap(each -> each.carriers.stream())
                            .filter(carrier -> !carrier.isRepair())
                            .toList();
            found.addAll(bringers);
            view.addAuthors(before, bringers.isEmpty() ? found::add : _ -> {}, found::add);
        }
        SortedSet<Stamp> shown = new TreeSet<>();
        for (Stamp stamp : found) {
            if (mayBeNamed(stamp)) {
                shown.add(stamp);
            }
        }
        return shown;
    }

    private Explanation explain(View view, Set<Long> witness) {
        return new Explainer(view, parts, holds, witness, new Orphans(court).cause(view)).explain();
    }

    private View shown(RowId row) {
        Histories histories = new Histories(court);
        View view = new View(row, histories, holds::has, false);
        if (!Objects.equals(view.values(), court.tables().get(row)) && histories.thaw()) {
            return shown(row);
        }
        boolean isLent = view.values() == null && court.tables().get(row) != null;
        return isLent ? new View(row, histories, holds::has, true) : view;
    }

    /** Brings the standing disputes that a trial bears on into the next one, and returns whether there were any. */
    private boolean reopen(Trial trial, Set<Stamp> named, Set<RowId> rows, Set<Stamp> wereHeld) {
        if (disputes.isEmpty()) {
            return false;
        }
        Footprint footprint = new Footprint();
        named.forEach(stamp -> footprint.add(stamp, parts.policy()));
        trial.accused().keySet().forEach(unit -> footprint.add(unit.stamp(), parts.policy()));
        trial.scene.actors().values().forEach(actor -> footprint.add(actor, trial.scene.histories, false));
        Set<Long> touched = disputes.watching(Sets.difference(footprint.probes(), footprint.ofParents()));
        touched.forEach(id -> reopen(id, trial, rows, wereHeld));
        boolean hasReopened = !touched.isEmpty();
        for (long id : disputes.watching(footprint.ofParents())) {
            if (rows.size() < mostLifted) {
                reopen(id, trial, rows, wereHeld);
                hasReopened = true;
            } else {
                disputes.postpone(id);
            }
        }
        return hasReopened;
    }

    private void reopen(long id, Trial trial, Set<RowId> rows, Set<Stamp> wereHeld) {
        Disputes.Dispute dispute = disputes.remove(id);
        dispute.accused().forEach(stamp -> rows.addAll(trial.rowsOf(stamp)));
        wereHeld.addAll(dispute.held());
    }
}
