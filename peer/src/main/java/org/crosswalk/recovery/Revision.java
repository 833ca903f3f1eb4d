package org.crosswalk.recovery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.admission.Admission;
import org.crosswalk.exchange.NewColumns;
import org.crosswalk.plan.Relation;
import org.crosswalk.recovery.Neighbour.Fact;
import org.crosswalk.recovery.Rulebook.Kind;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Value;

/**
 * Follows a change of definition while the peer goes on working. On opening it compares {@linkplain Rulebook rulebooks}, and notes
 * what is to be done, in the same write as the new one. A further change only adds to that.
 */
final class Revision {
    private final Recovery.Parts parts;
    private final Batch batch;
    private final NewColumns newColumns;
    private final OwnRevision own;
    private final Map<Neighbour, LinkRevision> links = new LinkedHashMap<>();

    /** The jobs take turns. */
    private int turn;

    /** Spares each turn a look at every link. */
    private boolean isOver;

    Revision(Recovery.Parts parts, String self, Collection<Neighbour> neighbours, long definition, long nonce) {
        this.parts = parts;
        batch = parts.shared().batch();
        newColumns = new NewColumns(parts.shared());
        own = new OwnRevision(parts);
        neighbours.forEach(neighbour -> links.put(neighbour, new LinkRevision(parts, neighbour, definition)));
        Rulebook old = Rulebook.stored(batch);
        Rulebook now = Rulebook.of(parts.shared(), parts.plan(), self);
        if (!now.equals(old)) {
            if (old != null) {
                new Starts(parts).plan(old, now);
            }
            // A peer that has started over makes everything anew.
            if (old != null && Rebuild.stage(batch) == Stage.READY) {
                long wish = nonce >>> 1 | 1;
                planTables(old, parts.shared().catalogue().relationsOf(self), wish);
                planRules(old, now);
                planLinks(old, now, wish);
            }
            now.store(batch);
        }
        own.open();
    }

    /** Takes note of what a neighbour's hello wishes for, and returns whether that is news. */
    boolean hear(Neighbour neighbour, Hello hello) {
        isOver = false;
        return requireNonNull(links.get(neighbour)).hear(hello);
    }

    void given(Neighbour neighbour, long definition, int inventory, long wish) {
        isOver = false;
        requireNonNull(links.get(neighbour)).given(definition, inventory, wish);
    }

    boolean isUnderWay() {
        return !own.isDone() || links.values().stream().anyMatch(LinkRevision::isUnderWay);
    }

    boolean isDue() {
        isOver = isOver
                || (own.isDone()
                        && newColumns.isEmpty()
                        && links.values().stream().allMatch(LinkRevision::isDone));
        return !isOver
                && (own.isDue()
                        || links.values().stream().anyMatch(link -> link.isDue(own.mayGive()))
                        || hasAllDefaults());
    }

    /** Does a bounded part of one job. */
    void work(long wallMs, Consumer<Admission.Result> shown) {
        List<Runnable> due = new ArrayList<>();
        if (own.isDue()) {
            due.add(() -> own.work(wallMs, shown));
        }
        links.values().stream()
                .filter(link -> link.isDue(own.mayGive()))
                .forEach(link -> due.add(() -> link.work(wallMs)));
        if (hasAllDefaults()) {
            due.add(newColumns::clear);
        }
        due.get(Math.floorMod(turn++, due.size())).run();
    }

    private boolean hasAllDefaults() {
        return !newColumns.isEmpty()
                && own.isDone()
                && links.values().stream().allMatch(LinkRevision::hasTaken)
                && !parts.completion().visibility().awaitsOwnRepair();
    }

    private void planTables(Rulebook old, List<Relation> tables, long wish) {
        for (Relation table : tables) {
            boolean hasOtherDefaults = old.hadOtherDefaults(table);
            boolean isRechecked = old.hadOtherConstraints(table);
            if (old.widthOf(table) < table.table().columns().size()) {
                newColumns.noteWidening();
            }
            for (int column = old.widthOf(table);
                    column < table.table().columns().size();
                    column++) {
                Value first = parts.shared().catalogue().firstDefault(table, column);
                Value present = table.table().columns().get(column).defaultValue();
                if (!first.isReal() && !present.isReal()) {
                    continue;
                }
                // This peer has missed the definition that added the column.
                hasOtherDefaults |= !first.equals(present);
                isRechecked |= !first.equals(present);
                newColumns.add(table, column, parts.log().last());
                own.owe(OwnRevision.Job.FILL);
                isRechecked |= parts.shared().catalogue().network().writes(table.peer(), table.table(), column);
                // Their rules have changed anyway. This way the peer learns when it has had all their defaults.
                links.keySet().stream()
                        .filter(neighbour -> parts.completion().inlets().writes(neighbour.id, table.id()))
                        .forEach(neighbour -> neighbour.set(Fact.WISH, wish));
            }
            if (hasOtherDefaults) {
                own.owe(OwnRevision.Job.FILL);
            }
            if (isRechecked) {
                Recheck.owe(batch, hasOtherDefaults);
            }
            if (isRechecked || hasOtherDefaults) {
                own.owe(OwnRevision.Job.REVISIT);
            }
        }
    }

    private void planRules(Rulebook old, Rulebook now) {
        if (!now.beyond(old, Kind.INDEXED).isEmpty()) {
            own.owe(OwnRevision.Job.INDEX);
        }
        if (now.differs(old, Kind.TRUST) || !old.beyond(now, Kind.TAKES).isEmpty()) {
            own.owe(OwnRevision.Job.DECLINE);
        }
        if (now.differs(old, Kind.TRUST) || now.differs(old, Kind.MAPPING) || now.differs(old, Kind.STEPS)) {
            own.owe(OwnRevision.Job.REVISIT);
        }
        if (now.differs(old, Kind.TRUST) || (!newColumns.isEmpty() && now.differs(old, Kind.WRITTEN))) {
            own.owe(OwnRevision.Job.READMIT);
        }
        old.beyond(now, Kind.MAPPING).forEach(parts.exchange()::forgetStop);
    }

    private void planLinks(Rulebook old, Rulebook now, long wish) {
        Set<Integer> lost = old.beyond(now, Kind.GIVES);
        Set<Integer> gained = now.beyond(old, Kind.GIVES);
        Set<Integer> welcome = now.beyond(old, Kind.TAKES);
        for (Neighbour neighbour : links.keySet()) {
            if (lost.contains(neighbour.id) || gained.contains(neighbour.id)) {
                neighbour.set(Fact.IS_OWED_INVENTORY, 1);
            }
            boolean isWelcome = welcome.contains(neighbour.id);
            // One that was away may have seen no change, while this peer has recovered a lost disk without its rows.
            if ((isWelcome && !old.has(Kind.TAKES, neighbour.id))
                    || (neighbour.link.hasDeclined() && (isWelcome || now.differs(old, Kind.TRUST)))) {
                neighbour.link.forgetDeclined();
                neighbour.set(Fact.WISH, wish);
            }
        }
        // One that is no neighbour now may be one again, before all that waits for it has been dropped.
        for (int id : lost) {
            batch.setCounter(Fact.HAS_LOST_RULES.counter(id), 1);
            parts.completion().outdate(id);
        }
    }
}
