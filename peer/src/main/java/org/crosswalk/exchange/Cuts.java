package org.crosswalk.exchange;

import java.util.Comparator;
import java.util.List;

/** Ends the derivations that this peer's own markers cut, and makes them anew where an undo has lifted that. */
final class Cuts {
    private final Exchange.Parts parts;
    private final Rows rows;
    private final Index index;
    private final Picker picker;

    Cuts(Exchange.Parts parts, Picker picker) {
        this.parts = parts;
        rows = parts.rows();
        index = parts.index();
        this.picker = picker;
    }

    /** Adds a transaction's markers for one row, and applies them to all that has come for it. */
    void add(Row row, List<Marker> markers, Work work) {
        thaw(row, markers, work);
        for (Marker marker : markers) {
            row.markers = row.markers.contains(marker) ? row.markers : Row.plus(row.markers, marker);
        }
        work.arrived(row);
        for (Derivation next : List.copyOf(row.derivations)) {
            if (next.isAtHome() && concerns(markers, next)) {
                apply(row, row, next, work);
            }
        }
        if (row.isGathered) {
            index.findHolders(row.id, 0, id -> {
                Row holder = rows.get(id);
                thaw(holder, markers, work);
                for (Derivation next : List.copyOf(holder.derivations)) {
                    if (row.id.equals(next.parent) && concerns(markers, next)) {
                        apply(row, holder, next, work);
                    }
                }
                return true;
            });
        }
    }

    /** Gives a row that bindings lead to another that one's wide markers, and the undos that lift them. */
    void extend(Row place, Row member, Work work) {
        List<Marker> wide = place.markers.stream().filter(Marker::isWide).toList();
        if (!wide.isEmpty()) {
            rows.thaw(member);
            List<Marker> lacking = place.markers.stream()
                    .filter(marker -> marker.isUndo()
                            ? wide.stream().anyMatch(cut -> cut.at().equals(marker.target()))
                            : wide.contains(marker))
                    .filter(marker -> !member.markers.contains(marker))
                    .toList();
            if (!lacking.isEmpty()) {
                add(member, lacking, work);
            }
        }
    }

    /** Applies the markers of a row to a derivation for it. Doing so again changes nothing. */
    void apply(Row row, Row keeper, Derivation derivation, Work work) {
        if (derivation.is(Derivation.COPY | Derivation.REVIVED) || derivation.spelt != null) {
            return;
        }
        rows.thawCuts(row, derivation.fact.source());
        if (row.markers.isEmpty()) {
            return;
        }
        List<Marker> cutting = row.markers.stream()
                .filter(marker -> marker.cuts(derivation))
                .sorted(Comparator.comparing(Marker::at))
                .toList();
        long token = derivation.token;
        for (int i = 0; i < cutting.size(); ) {
            Marker first = cutting.get(i);
            Stamp[] needs = work.with(new Stamp[] {first.at()});
            // After a lost disk, a neighbour may have brought this end back before the log is read.
            End end = work.add(keeper, new End(token, Time.of(first.at()), 0, first.at(), first.edit(), needs));
            // What has been overridden never shows, whatever comes of the transactions that bring it.
            end.state = first.at().equals(work.carrier) && !work.isReturn
                    ? end.state
                    : end.state == End.VISIBLE ? End.VISIBLE : End.EARLY;
            Stamp lifted = first.at();
            for (; i < cutting.size() && !lifted.isBefore(cutting.get(i).at()); i++) {
                lifted = lifted.max(cutting.get(i).liftedAt(row.markers));
            }
            if (lifted.equals(Stamp.LAST)) {
                return;
            }
            token = Tokens.of(Tokens.mix(derivation.token, lifted), derivation.fact.column());
            revive(keeper, derivation, token, lifted, work);
        }
    }

    /** What has ended may be overridden all the same: it may linger behind a hold, or an undo may have made it anew. */
    private void thaw(Row row, List<Marker> markers, Work work) {
        rows.thaw(row, work.carrier);
        for (Marker marker : markers) {
            rows.thaw(
                    row,
                    marker.isUndo() ? Stamp.FIRST : new Stamp(marker.target().clock() + 1, 0));
        }
    }

    private void revive(Row keeper, Derivation cut, long token, Stamp undo, Work work) {
        // It does not rest on the one that was cut, and yet is withdrawn and given again with that.
        if (!cut.isLogged() && Inventory.isWithdrawn(keeper, cut)) {
            keeper.endsOf(cut.token).forEach(end -> work.rely(end.needs, keeper.id));
            return;
        }
        Derivation known = keeper.find(token, cut.parent);
        if (known != null) {
            Inventory.tick(keeper, known, cut.inventory, parts, work);
            return;
        }
        Stamp[] needs = work.marks.union(work.with(cut.needs), new Stamp[] {undo});
        Derivation revived = cut.copy(token, cut.born.max(Time.of(undo)), needs);
        revived.parent = cut.parent;
        revived.state = Derivation.REVIVED | (cut.state & (Derivation.LOGGED | Derivation.LOCAL | Derivation.BUILT_IN));
        revived.isNew = true;
        picker.add(keeper, revived, work);
    }

    private static boolean concerns(List<Marker> markers, Derivation derivation) {
        for (Marker marker : markers) {
            if (marker.column() == derivation.fact.column() && (marker.isUndo() || marker.cuts(derivation.fact))) {
                return true;
            }
        }
        return false;
    }
}
