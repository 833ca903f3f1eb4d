package org.crosswalk.core.admission.waiting;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.crosswalk.core.admission.Excuse;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Replay;
import org.crosswalk.core.replay.Row;
import org.crosswalk.value.Tau;

/** Files the changes of one message or own transaction behind the curtain, and works out from their provenance what they need. */
public final class Arrival implements Replay.Filing, Supplier<Replay.Filing> {
    public enum Kind {
        OWN,
        REMOTE,
        REPAIR,
        /** This peer is getting its rows back. What is settled needs no turn. */
        SUPPLY
    }

    final Map<Tau, PendingWrite> slips = new LinkedHashMap<>(2);

    final List<Change> watched = new ArrayList<>(0);
    private final Gate gate;
    private final Replay replay;
    private final Tau wave;
    private final Kind kind;
    /** The link on which it was stuck, or 0. It excuses nothing that is stuck there. */
    private final int via;

    private PendingWrite main;
    private long roundBegan;

    public Arrival(Gate gate, Replay replay, Tau wave, Kind kind, int via) {
        this.via = via;
        this.gate = gate;
        this.replay = replay;
        this.wave = wave;
        this.kind = kind;
    }

    /** Each round of the rules within this peer has new serials. */
    @Override
    public Replay.Filing get() {
        roundBegan = replay.serial;
        return this;
    }

    @Override
    public void restsOn(Collection<Tau> transactions) {
        if (!transactions.isEmpty() && kind == Kind.REMOTE) {
            transactions.forEach(txn -> need(main(), txn));
        }
    }

    public PendingWrite main() {
        return main != null ? main : slip(wave);
    }

    private PendingWrite slip(Tau of) {
        PendingWrite slip = of.equals(wave) ? main : slips.get(of);
        if (slip == null) {
            slips.put(of, slip = new PendingWrite(of, kind == Kind.REPAIR));
            main = of.equals(wave) ? slip : main;
        }
        if (slip.serials.isEmpty() || slip.serials.getLast() <= roundBegan) {
            slip.serials.add(replay.nextSerial());
            gate.visibility.pending.put(replay.serial, of);
        }
        return slip;
    }

    @Override
    public long serialOf(Row row, Change change, long tally) {
        if (!row.rel.hasRows) {
            return slip(wave).serials.getLast();
        }
        Tau txn = change.txn;
        PendingWrite slip = slip(
                kind == Kind.REPAIR && waveOfTwin(row, change) instanceof Tau hidden ? hidden : owner(change, txn));
        Part part = slip.parts.get(txn);
        if (part == null) {
            slip.parts.put(txn, part = new Part(txn, slip.serials.getFirst()));
        }
        if (change.kind == Change.COUNT) {
            part.counts()
                    .add(new Part.Count(
                            row.id, tally, change.feed, change.count, change.count < 0 ? change.body : null));
            gate.visibility.hide(part.counts().getLast(), 1);
        } else {
            part.rows().add(row.id);
        }
        // A repair does not know which edit it repeats.
        boolean isRepeated = kind != Kind.REMOTE
                && kind != Kind.OWN
                && (slip.wave.equals(txn) || kind == Kind.REPAIR)
                && change.count > 0
                && NoticeWriter.birth(change).clock() > 1;
        if ((kind == Kind.REMOTE || isRepeated)
                && Excuse.of(
                                gate.plan,
                                change,
                                isRepeated ? NoticeWriter.birth(change) : Excuse.ofEdit(change.edit),
                                via)
                        instanceof Excuse excuse) {
            slip.excuses.add(excuse);
            if (kind == Kind.REPAIR) {
                main().excuses.add(excuse);
            }
        }
        if (kind == Kind.REMOTE) {
            gate.doubts.note(change, slip.doubted);
        }
        if (gate.constants.mayOverrule(change)) {
            watched.add(change);
        }
        if (kind != Kind.OWN) {
            noteNeeds(slip, row, change, txn);
        }
        return slip.serials.getLast();
    }

    /** What a repair only repeats shows when its twin does: with the wave that has brought or taken back that one, or at once. Else null. */
    private Tau waveOfTwin(Row row, Change change) {
        Tau found = null;
        for (int i = row.events.size() - 1;
                i >= 0 && change.kind != Change.COUNT && row.events.get(i).tau.isAtLeast(change.tau);
                i--) {
            Event twin = row.events.get(i);
            if (!twin.tau.equals(change.tau)
                    || (int) twin.source != change.source
                    || twin.kind != change.kind
                    || twin.isAnti()
                    || !twin.body.equals(change.body)) {
                continue;
            }
            Tau bringer = gate.visibility.pending.get(twin.born);
            if (change.count < 0
                    && twin.feed() < change.feed
                    && gate.visibility.pending.get(twin.died) instanceof Tau taker
                    && !taker.equals(wave)) {
                return taker;
            } else if (bringer == null && change.count > 0) {
                found = wave;
            } else if (bringer != null && !bringer.equals(wave) && change.count > 0 && found == null) {
                found = bringer;
            }
        }
        return found;
    }

    /** A repair leaves an open transaction's events to that one. So does an own edit with what rules make of a row that is on its way. */
    private Tau owner(Change change, Tau txn) {
        if (kind == Kind.REPAIR && gate.isOpen(txn)
                || kind == Kind.SUPPLY
                        && (gate.mayNeedOpen(txn)
                                || gate.isOpen(change.body.root())
                                || Arrays.stream(change.body.cells())
                                        .anyMatch(cell -> cell != null && gate.isOpen(cell.author())))
                        && change.feed != 0) {
            return txn;
        }
        return kind == Kind.OWN && change.feed != 0 && change.kind != State.END && gate.isOpen(change.body.root())
                ? change.body.root()
                : wave;
    }

    /** A change waits for the open waves that wrote what it carries, for those that start or end its statement, and for its origin's last change of that. */
    private void noteNeeds(PendingWrite slip, Row row, Change change, Tau txn) {
        if (!slip.wave.equals(wave)) {
            slip.needs.add(wave);
        }
        // A change of the past rests on what that transaction's own wave has brought, even if it is this peer's.
        if (!txn.equals(slip.wave) && gate.hasSlips(txn)) {
            slip.needs.add(txn);
        }
        if (change.count < 0 && change.kind != Change.COUNT) {
            return;
        }
        need(slip, txn);
        need(slip, change.body.root());
        for (Cell first : change.body.cells()) {
            for (Cell cell = first; cell != null; cell = cell.next()) {
                if (!cell.author().equals(change.body.root())) {
                    need(slip, cell.author());
                }
            }
        }
        if (!slip.wave.equals(wave) && change.kind != Change.COUNT) {
            noteNeedsOfLater(slip, row, change);
        }
        boolean isOrdered = false;
        for (int i = row.events.size() - 1; i >= 0 && change.kind != Change.COUNT && !isOrdered; i--) {
            Event event = row.events.get(i);
            if (event.tau.isBefore(change.tau)
                    && event.feed() == change.feed
                    && (int) event.source == change.source
                    && gate.visibility.pending.get(event.born) instanceof Tau other
                    && !other.equals(slip.wave)) {
                isOrdered = other.origin() == slip.wave.origin();
                if (isOrdered || event.kind != State.CHANGE && (change.kind == State.CHANGE || event.body.exists())) {
                    slip.needs.add(other);
                }
                if (event.kind == State.START && event.body.root().equals(other) && change.kind == State.CHANGE) {
                    slip.inserts.add(other);
                }
            }
        }
    }

    /** A repair may bring a statement's events in any order. */
    private void noteNeedsOfLater(PendingWrite slip, Row row, Change change) {
        for (int i = row.events.size() - 1; i >= 0 && row.events.get(i).tau.isAfter(change.tau); i--) {
            Event event = row.events.get(i);
            if (event.feed() == change.feed
                    && (int) event.source == change.source
                    && gate.visibility.pending.get(event.born) instanceof Tau other
                    && !other.equals(slip.wave)
                    && !other.isRepair()
                    && (other.origin() == slip.wave.origin()
                            || change.kind != State.CHANGE && (event.kind == State.CHANGE || change.body.exists()))) {
                slip(other).needs.add(slip.wave);
            }
        }
    }

    private void need(PendingWrite slip, Tau stamp) {
        if (!stamp.equals(slip.wave) && gate.isOpen(stamp)) {
            slip.needs.add(stamp);
        }
    }
}
