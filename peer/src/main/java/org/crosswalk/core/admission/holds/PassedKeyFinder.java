package org.crosswalk.core.admission.holds;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.Constraints.Reference;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.PassedKeys;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Stamps;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Puts the test of {@link PassedKeys} to the children that a row's change may concern. */
record PassedKeyFinder(
        Rows rows, Visibility visibility, Constraints constraints, Blame blame, FaultFinder.Purpose purpose) {
    void find(TrialRow item, Value @Nullable [] sound, List<Fault> faults) {
        List<Fault> found = new ArrayList<>(0);
        for (Reference reference : constraints.of(item.rel()).parents()) {
            if (item.now() != null
                    ? item.isWritten || reference.child().differ(sound, item.now())
                    : joinsAnother(item)) {
                test(item.row(), reference, found);
            }
        }
        for (Reference reference : constraints.of(item.rel()).children()) {
            if (reference.parent().of(item.now()) instanceof Value[] values
                    && (mayHaveTakenOver(item, sound, reference) || inheritsAnId(item) || joinsAKeptRow(item))) {
                constraints
                        .having(reference.child(), values, Integer.MAX_VALUE)
                        .forEach(child -> test(child, reference, found));
            }
        }
        if (purpose == FaultFinder.Purpose.REFUSE_UNLESS_RACE) {
            found.forEach(fault -> item.leaveToHolds(rows.get(fault.row())));
        } else {
            faults.addAll(found);
        }
    }

    /** An item that merges into another's row may change no value of that, and still be for another parent. */
    private boolean joinsAnother(TrialRow child) {
        return child.isWritten && visibility.state(child.row()).live(child.rel()) != null;
    }

    /**
     * Another row may have the same values, so those do not tell. A lift may bring back the row that the trial began with, and a row that several
     * have entered keeps its birth when one of those inserts goes.
     */
    private boolean mayHaveTakenOver(TrialRow parent, Value @Nullable [] sound, Reference reference) {
        boolean isSame = parent.shownBefore instanceof ShownRow was
                && parent.shownNow instanceof ShownRow is
                && was.birth.equals(is.birth);
        List<Life> lives = parent.row().state().lives(parent.rel());
        return (lives.size() > 1
                        && (!isSame
                                || purpose == FaultFinder.Purpose.LIFT
                                || (parent.isWritten
                                        && (!parent.isChanged()
                                                || lives.getFirst().births().size() > 1))))
                || (!reference.parent().access().isKey() && reference.parent().differ(sound, parent.now()));
    }

    /** With ids, a newcomer can get the id of a row that has had its name under another key, so that no child of that changes. */
    private static boolean inheritsAnId(TrialRow parent) {
        return parent.rel().naming() != null
                && parent.now() instanceof Value[] now
                && parent.shownNow instanceof ShownRow is
                && !is.isMoved
                && !ShownRow.isOneRow(parent.shownBefore, is)
                && !now[parent.rel().key[0]].equals(
                        Unknown.usual(parent.row().key.getFirst()));
    }

    /** With ids, a newcomer can become one with a row that only a hold keeps, and change none of its values. */
    private boolean joinsAKeptRow(TrialRow parent) {
        return parent.rel().naming() != null
                && visibility.hasHolds()
                && shown(parent.row()) instanceof Image row
                && row.parts().size() > 1
                && row.parts().stream().anyMatch(part -> part.life().isLive() && isOnlyKept(row.rel(), part.key()));
    }

    private boolean isOnlyKept(Rel rel, List<Value> key) {
        return visibility.hasHolds() && rows.present().state(rel, key).live(rel) == null;
    }

    /** A short cut: most keys have only ever had one row. */
    private boolean mayHavePassedOn(Image child, Reference reference) {
        Value[] spelled = new Value[reference.child().columns().length];
        for (int i = 0; i < spelled.length; i++) {
            spelled[i] = child.winner(reference.child().columns()[i]).value();
        }
        List<Value> key = Constraints.probe(reference.parent(), spelled);
        Rel parent = reference.parent().rel();
        if (!reference.parent().access().isKey()) {
            return true;
        }
        List<Life> lives = visibility.state(parent, key).lives(parent);
        Stamps named = child.winner(reference.child().columns()[0]).parent();
        Stamps meant = named.size() > 0 ? named : child.support().support().seen();
        return lives.size() != 1
                || (parent.naming() != null
                        && meant.size() > 0
                        && !(lives.getFirst().isLive()
                                && !isOnlyKept(parent, key)
                                && meant.any(lives.getFirst().births()::has)));
    }

    /** A heavy parent does not stay in the heap. */
    private void test(Row child, Reference reference, List<Fault> faults) {
        long bulk = rows.bulkRead();
        rows.glance(() -> {
            if (shown(child) instanceof Image image
                    && reference.child().of(image.values()) instanceof Value[] values
                    && mayHavePassedOn(image, reference)
                    && passedKeys() instanceof PassedKeys passed
                    && passed.hasChangedHands(image, reference.declared())) {
                return faults.add(fault(child, reference, values, passed.strayInsert(image, reference.declared())));
            }
            return rows.bulkRead() == bulk;
        });
    }

    /** Of the items that merge into one row, only the first has that at hand. */
    private @Nullable Image shown(Row child) {
        return child.isShownKnown && child.shown != null
                ? child.shown
                : visibility.tables().row(child.rel, child.key);
    }

    private PassedKeys passedKeys() {
        return new PassedKeys(
                visibility.tables(),
                rows.present(),
                (access, number) -> Lists.transform(blame.formerHolders(access, number), former -> former.key));
    }

    private Fault fault(Row child, Reference reference, Value[] values, Tau strayInsert) {
        int[] columns = reference.child().columns();
        Row holder = constraints.having(reference.parent(), values, 1).getFirst();
        List<Row> weighed = new ArrayList<>(blame.items(child, columns));
        weighed.addAll(blame.formerParents(reference.parent(), values));
        return new Fault(
                "foreign_key",
                "a row of " + child.rel.table.title() + " refers to "
                        + reference.parent().describe(values) + ", which would be another row than it was entered for",
                child,
                purpose == FaultFinder.Purpose.HOLD
                        ? blame.worse(
                                strayInsert.isSome() ? blame.bringer(child, strayInsert) : blame.writer(child, columns),
                                blame.writer(holder, reference.parent().columns()))
                        : Tau.NONE,
                weighed);
    }
}
