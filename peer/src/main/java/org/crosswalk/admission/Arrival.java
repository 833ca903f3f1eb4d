package org.crosswalk.admission;

import java.util.*;
import java.util.function.Supplier;
import org.crosswalk.meaning.*;
import org.crosswalk.replay.*;

/** Files the changes of one message or own transaction behind the curtain, and works out from their provenance what they need. */
public final class Arrival implements Replay.Filing, Supplier<Replay.Filing> {
    public enum Kind {
        OWN,
        REMOTE,
        REPAIR,
        /** This peer is getting its rows back. What is settled needs no turn. */
        SUPPLY
    }

    final Map<Long, Slip> slips = new LinkedHashMap<>(2);
    private final Gate gate;
    private final Replay replay;
    private final long wave;
    private final Kind kind;
    /** The link on which it was stuck, or 0. It excuses nothing that is stuck there. */
    private final int via;
    private Slip main;
    private long roundBegan;

    public Arrival(Gate gate, Replay replay, long wave, Kind kind, int via) {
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
    public void restsOn(Collection<Long> transactions) {
        if (!transactions.isEmpty() && kind == Kind.REMOTE) {
            transactions.forEach(txn -> need(main(), txn));
        }
    }

    @Override
    public void order(long earlier, long later) {
        if (earlier != later && isApart(earlier) && isApart(later)) {
            slip(later).needs.add(earlier);
        }
    }

    /** Whether a repair leaves this transaction's events to a turn of their own. */
    public boolean isApart(long txn) {
        return txn != wave && (kind == Kind.REPAIR ? gate.isOpen(txn) : kind == Kind.SUPPLY && gate.mayNeedOpen(txn));
    }

    public Slip main() {
        return main != null ? main : slip(wave);
    }

    private Slip slip(long of) {
        Slip slip = of == wave ? main : slips.get(of);
        if (slip == null) {
            slips.put(of, slip = new Slip(of, kind == Kind.REPAIR));
            main = of == wave ? slip : main;
        }
        if (slip.serials.isEmpty() || slip.serials.getLast() <= roundBegan) {
            slip.serials.add(replay.nextSerial());
            gate.curtain.pending.put(replay.serial, of);
        }
        return slip;
    }

    @Override
    public long serialOf(Row row, Change change, long tally) {
        if (!row.rel.isCurtained()) {
            return slip(wave).serials.getLast();
        }
        long txn = Tau.txn(change.tau);
        Slip slip = slip(owner(change, txn));
        slip.parts.computeIfAbsent(gate.curtain.writerOf(row.rel, change.feed, change.tau), writer -> new Part(writer, slip.serials.getFirst()))
                .add(row, change, tally, gate.curtain);
        // An end excuses only if it ends every copy.
        if (kind == Kind.REMOTE && (change.kind != State.END || change.body.root() != 0)) {
            slip.excuses.add(Slip.excuse(row.rel.register.rows.index, change.edit, via));
        }
        if (kind != Kind.OWN) {
            noteNeeds(slip, row, change, txn);
        }
        return slip.serials.getLast();
    }

    /** A repair leaves an open transaction's events to that one. So does an own edit with what rules make of a row that is on its way. */
    private long owner(Change change, long txn) {
        if (kind == Kind.REPAIR && gate.isOpen(txn) || kind == Kind.SUPPLY && (gate.mayNeedOpen(txn) || gate.isOpen(change.body.root())
                || Arrays.stream(change.body.cells()).anyMatch(cell -> cell != null && gate.isOpen(cell.author()))) && change.feed != 0) {
            return txn;
        }
        return kind == Kind.OWN && change.feed != 0 && change.kind != State.END && gate.isOpen(change.body.root()) ? change.body.root() : wave;
    }

    /** A change waits for the open waves that wrote what it carries, for those that start or end its statement, and for its origin's last change of that. */
    private void noteNeeds(Slip slip, Row row, Change change, long txn) {
        if (slip.wave != wave) {
            slip.needs.add(wave);
        }
        // A change of the past rests on what that transaction's own wave has brought, even if it is this peer's.
        if (txn != slip.wave && gate.hasSlips(txn)) {
            slip.needs.add(txn);
        }
        if (change.count < 0 && change.kind != Change.COUNT) {
            return;
        }
        need(slip, txn);
        need(slip, change.body.root());
        for (Cell cell : change.body.cells()) {
            if (cell != null && cell.author() != change.body.root()) {
                need(slip, cell.author());
            }
        }
        boolean isOrdered = false;
        for (int i = row.events.size() - 1; i >= 0 && change.kind != Change.COUNT && !isOrdered; i--) {
            Event event = row.events.get(i);
            if (event.tau < change.tau && event.feed() == change.feed && (int) event.source == change.source
                    && gate.curtain.pending.get(event.born) instanceof Long other && other != slip.wave) {
                isOrdered = Tau.origin(other) == Tau.origin(slip.wave);
                if (isOrdered || event.kind != State.CHANGE && (change.kind == State.CHANGE || event.body.exists())) {
                    slip.needs.add(other);
                }
            }
        }
    }

    private void need(Slip slip, long stamp) {
        if (stamp != slip.wave && gate.isOpen(stamp)) {
            slip.needs.add(stamp);
        }
    }
}
