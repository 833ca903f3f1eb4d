package org.crosswalk.admission;

import java.util.Arrays;
import java.util.List;
import org.crosswalk.admission.Faults.Fault;
import org.crosswalk.meaning.*;
import org.crosswalk.replay.*;
import org.crosswalk.value.Value;

/** The remote transactions that cannot do without a held one, and so wait with it as {@code row_held}. */
record Followers(Curtain curtain, View view) {
    void find(Trial.EntryTouch touch, List<Fault> faults) {
        Row entry = touch.entry;
        State shown = entry.shownBase;
        State whole = entry.shownBase;
        long heldStart = 0;
        long heldMove = 0;
        long lastHeld = 0;
        for (Event event : entry.events) {
            long writer = curtain.writerOf(entry, event);
            if (!curtain.hasArrived(event)) {
                continue;
            } else if (curtain.isHeld(writer)) {
                heldStart = event.kind == State.START && event.body.exists() ? writer : heldStart;
                heldMove = moves(event, entry.rel.register) ? writer : heldMove;
                lastHeld = writer;
            } else if (Tau.origin(writer) != curtain.self) {
                if (curtain.isBlocked(writer)) {
                    faults.add(fault(entry, "an earlier transaction of its origin is held", writer, writer));
                }
                Part.forEachMention(event.body, event.counted, Curtain.isRestatement(shown, event), stamp -> {
                    if (Tau.origin(stamp) != curtain.self && curtain.isBlocked(stamp)) {
                        faults.add(fault(entry, "it brings a value that was made from a held one", writer, stamp));
                    }
                });
                if (heldStart != 0 && givesValues(event) && !Claim.isLive(shown.image(entry.rel)) && !Claim.isLive(view.placed(entry))
                        && Claim.isLive(whole.image(entry.rel))) {
                    faults.add(fault(entry, "it edits a row that a held transaction inserts", writer, heldStart));
                } else if (heldMove != 0 && givesValues(event)) {
                    faults.add(fault(entry, "it edits a row to which a held transaction gives its key", writer, heldMove));
                }
            }
            whole = lastHeld == 0 ? whole : whole.next(entry.rel, event.tau, event.source, event.kind, event.body);
            shown = curtain.shownAfter(shown, entry, event);
            whole = lastHeld == 0 ? shown : whole;
        }
        List<Row> mates = Claim.isLive(view.placed(entry)) ? view.candidates(touch.rows.getLast().row) : List.of();
        for (int i = 0; i < mates.size() && mates.size() > 1; i++) {
            findHeirs(touch.rows.getLast().row, mates.get(i), faults);
        }
    }

    private static boolean moves(Event event, Register register) {
        Cell[] cells = event.body.cells();
        return cells.length > 0 && Arrays.stream(register.rows.key).filter(c -> c != register.idColumn)
                .anyMatch(c -> cells[c] != null && !cells[c].isInsert() && cells[c].stamp() == Tau.txn(event.tau));
    }

    private static boolean givesValues(Event event) {
        return !event.body.exists() && Arrays.stream(event.body.cells()).anyMatch(cell -> cell == Cell.GONE || cell != null && cell.stamp() == Tau.txn(event.tau));
    }

    /** Those that have taken a key which this entry has only because of a hold. */
    private void findHeirs(Row row, Row entry, List<Fault> faults) {
        State state = entry.shownBase;
        long leader = 0;
        for (Event event : entry.events) {
            if (curtain.hasArrived(event)) {
                state = state.next(entry.rel, event.tau, event.source, event.kind, event.body);
                leader = curtain.shows(entry, event) ? leader : curtain.writerOf(entry, event);
            }
        }
        Claim image = state.image(entry.rel);
        Claim unheld = leader == 0 ? null : view.place(entry, item -> item == entry ? image : curtain.image(item));
        if (unheld == null || Claim.isLive(unheld) && View.isAt(row, unheld) || !Claim.isLive(view.placed(entry)) || !View.isAt(row, view.placed(entry))) {
            return;
        }
        for (Row other : view.candidates(row)) {
            Claim heir = view.placed(other);
            if (other != entry && Claim.isLive(heir) && View.isAt(row, heir) && !heir.is(Claim.COUNTED) && heir.since() > unheld.since()
                    && Tau.origin(heir.since()) != curtain.self && !curtain.isHeld(heir.since())) {
                faults.add(fault(other, "it takes a key that a held transaction frees", heir.since(), leader));
            }
        }
    }

    private Fault fault(Row entry, String message, long culprit, long leader) {
        Claim placed = view.place(entry, item -> item.line(Long.MAX_VALUE).image());
        Register register = entry.rel.register;
        return new Fault("row_held", message, register, placed == null ? new Value[0] : register.keyOf(placed), culprit, List.of(), curtain.blockerOf(leader));
    }
}
