package org.crosswalk.admission;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/**
 * How a part of a trial bears on the rest of the tables, as two sets of hashed facts. Two parts are independent unless one
 * probes what the other watches. Merely sharing a parent, or missing the same one, does not tie them, or a popular course
 * would tie everything.
 *
 * @param ofParents the probes that say only that a parent has come or gone. What they touch may be tried a little later, since any
 *     visible child that this bears on is inspected anyway
 */
record Footprint(Set<Long> watches, Set<Long> probes, Set<Long> ofParents) {
    private enum Kind {
        ORIGIN,
        ROW,
        /** A row has been looked for, and was never there. */
        MISSED,
        /** A row is in this slot at some times and not at others. */
        FILLED,
        /** A child needs a parent in this slot. */
        NEEDED,
        /** A row has had this referred value at some time, so whoever ended that may be blamed for an orphan. */
        FORMER,
        UNIQUE,
        /** No row has this key, even if nothing is held. */
        ABSENT
    }

    Footprint() {
        this(new HashSet<>(), new HashSet<>(), new HashSet<>());
    }

    /** Under strict order, an origin's transactions stand or fall together. */
    void add(Stamp stamp, Policy policy) {
        addBoth(policy.isStrict(stamp) ? hash(start(Kind.ORIGIN).fixed32(stamp.origin())) : stamp.clock());
    }

    /** The holds decide what a placeholder resolves to, in every row that names it. */
    void addAlias(RowId alias) {
        addBoth(hash(alias.write(start(Kind.ROW))));
    }

    /** A row of a {@link Doom doomed} transaction needs its parents only while nothing is held. */
    void add(Scene.Actor actor, Histories histories, boolean isDoomed) {
        Tables tables = histories.tables;
        RowId row = actor.view.id;
        Relation relation = actor.view.relation;
        Consumer<RowId> probe = alias -> probes.add(hash(alias.write(start(Kind.ROW))));
        for (History source : actor.view.sources) {
            source.row.id().key().forEach(value -> histories.forEachAlias(value, probe));
            source.spells.forEach(spell -> histories.forEachAlias(spell.value(), probe));
        }
        long itself = hash(row.write(start(Kind.ROW)));
        long missed = hash(row.write(start(Kind.MISSED)));
        probes.add(itself);
        if (!tables.toChildren(relation).isEmpty()
                && View.unheld(row, histories).values() == null) {
            probes.add(absent(row));
        }
        if (isOnlyMissed(actor)) {
            watches.add(missed);
            return;
        }
        watches.add(itself);
        probes.add(missed);
        ofParents.add(missed);
        for (List<Value> state : actor.states) {
            for (List<Integer> unique : relation.table().uniques()) {
                Slot slot = Slot.of(relation, unique, state);
                if (slot != null) {
                    addBoth(hash(slot.write(start(Kind.UNIQUE))));
                }
            }
            for (Reference reference : tables.toParents(relation)) {
                Slot parent = reference.parentOf(state);
                RowId keyed = isDoomed && parent != null && parent.isKey()
                        ? RowId.of(parent.relation(), parent.values())
                        : null;
                if (keyed != null && View.unheld(keyed, histories).values() != null) {
                    watches.add(absent(keyed));
                } else if (parent != null) {
                    add(parent, Kind.NEEDED, Kind.FILLED);
                    if (!parent.isKey()) {
                        watches.add(hash(parent.first().write(start(Kind.FORMER))));
                    }
                }
            }
        }
        tables.formerSlots(actor.view).forEach(slot -> probes.add(hash(slot.write(start(Kind.FORMER)))));
        for (Reference reference : tables.toChildren(relation)) {
            List<Integer> columns = reference.key().parentColumns();
            for (List<Value> state : actor.states) {
                Slot slot = state == null && columns.equals(relation.table().key())
                        ? new Slot(relation, columns, row.key())
                        : Slot.of(relation, columns, state);
                if (slot != null && !actor.states.stream().allMatch(slot::holds)) {
                    add(slot, Kind.FILLED, Kind.NEEDED);
                    ofParents.add(hash(slot.write(start(Kind.NEEDED))));
                }
            }
        }
    }

    private static long absent(RowId row) {
        return hash(row.write(start(Kind.ABSENT)));
    }

    private static boolean isOnlyMissed(Scene.Actor actor) {
        return !actor.isAtStake
                && actor.states.stream().allMatch(Objects::isNull)
                && actor.view.id.key().stream().allMatch(Value::isReal);
    }

    private void add(Slot slot, Kind watched, Kind probed) {
        watches.add(hash(slot.write(start(watched))));
        probes.add(hash(slot.write(start(probed))));
    }

    private void addBoth(long fact) {
        watches.add(fact);
        probes.add(fact);
    }

    private static Encoder start(Kind kind) {
        return new Encoder().octet(kind.ordinal());
    }

    private static long hash(Encoder fact) {
        return Hashing.komihash5_0().hashBytesToLong(fact.toBytes());
    }
}
