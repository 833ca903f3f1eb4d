package org.crosswalk.lab.properties;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** Holds one turn against what the promises say to a client. Each objection is a {@link Broken}. */
final class Judge {
    /** A value from this table is as old as the cell that asks for it, so a new scale replaces no correction. */
    private static final String LOOK_UP = "scale";

    private final Network network;
    private final Turn turn;
    private final Move move;
    private final Ledger before;
    private final Ledger after;

    Judge(Network network, Turn turn, Ledger before, Ledger after) {
        this.network = network;
        this.turn = turn;
        move = turn.move();
        this.before = before;
        this.after = after;
    }

    /** A hold lets a peer's tables lag behind what it passes on, so only the move's own cells are judged then. */
    boolean isJudgedInFull() {
        return !turn.before().hasHolds() && !turn.after().hasHolds();
    }

    void judge() {
        showsAsTyped();
        if (isJudgedInFull()) {
            impliedRowsShow();
            rowsHaveSupport();
            ownRowsStay();
            nothingComesBack();
            turn.cells().filter(cell -> !move.names(cell)).forEach(this::hasSource);
            turn.lastingCells().filter(cell -> !move.names(cell)).forEach(cell -> {
                if (turn.deleted().contains(cell.row())) {
                    isTheOthers(cell);
                } else if (turn.keeps(cell)) {
                    needNotChange(cell);
                } else {
                    mayChange(cell);
                }
            });
        }
    }

    private void showsAsTyped() {
        turn.deleted()
                .forEach(row -> require(
                        !turn.after().has(row) || hasOnlyLostItsId(row) || isAnotherThatWasHeld(row),
                        "an edit shows as typed",
                        row + " is still there"));
        boolean mayLeaveFilter = move.kind() == Move.Kind.UPDATE
                && !before.own.contains(move.row())
                && !turn.implied().rows().contains(move.row());
        if (mayLeaveFilter && !turn.after().has(move.row())) {
            return;
        }
        move.cells().forEach((column, value) -> {
            require(turn.after().has(move.row()), "an edit shows as typed", move.row() + " is not there");
            requireOf(
                    move.row().cell(column),
                    turn.after().value(move.row().cell(column)).equals(value),
                    "an edit shows as typed");
        });
    }

    /** "A row with two supports survives the loss of one", and "if the real value is withdrawn, a placeholder comes back". */
    private boolean hasOnlyLostItsId(RowName row) {
        Set<RowName> others = Sets.filter(after.own, other -> !other.peer().equals(row.peer()));
        return before.own.contains(row)
                && turn.after().rows().get(row) instanceof List<Value> values
                && values.size() > row.table().columns().size()
                && !values.getLast().isReal()
                && turn.implied().reachedFrom(others).contains(row);
    }

    /** "A hold lifts by itself": the delete has made way for a row with the same key and other values. */
    private boolean isAnotherThatWasHeld(RowName row) {
        return ((turn.before().hasHoldFor(row) && !before.own.contains(row)) || hasLiftedAHold(row))
                && turn.implied().rows().contains(row)
                && turn.cells().anyMatch(cell -> cell.row().equals(row) && !turn.keeps(cell));
    }

    /** The row may be an own child, for which its parent's delete was held, and with that all that came after. */
    private boolean hasLiftedAHold(RowName row) {
        return turn.after().holdsAt(row.peer()) < turn.before().holdsAt(row.peer());
    }

    /** A row that survives its delete has lost all that its insert here had typed, and nothing that was typed elsewhere. */
    private void isTheOthers(RowName.Cell cell) {
        Value was = turn.before().value(cell);
        Value value = turn.after().value(cell);
        Set<Value> offered = turn.implied().values(cell);
        boolean isOnlyOwn =
                value.equals(before.inserted.get(cell)) && Collections.frequency(before.typed.values(), value) == 1;
        requireOf(
                cell,
                value.isReal() ? offered.contains(value) && !isOnlyOwn : offered.isEmpty(),
                "a survivor has what the others give");
        requireOf(
                cell,
                turn.keeps(cell) || !was.isReal() || before.typed.containsEntry(cell, was),
                "a survivor loses only its own values");
    }

    private void impliedRowsShow() {
        for (RowName row : turn.implied().rows()) {
            require(
                    turn.after().has(row) || after.hidden.contains(row),
                    "what a mapping gives shows",
                    row + " is missing");
        }
    }

    private void rowsHaveSupport() {
        Set<RowName> supported = turn.implied().reachedFrom(turn.after().withAncestors(after.own));
        for (RowName row : turn.after().rows().keySet()) {
            require(supported.contains(row), "a row has support", row + " follows from no entered row");
        }
    }

    /** Only a delete that is accepted takes one, and not if that has left the row's other parts. */
    private void ownRowsStay() {
        Implied byTheRest = new Implied(network, turn.before().without(turn.deleted()));
        for (RowName row : Sets.difference(before.own, Sets.union(after.own, turn.deleted()))) {
            require(
                    move.kind() == Move.Kind.DELETE
                            && accepts(row)
                            && byTheRest.matches(row).stream()
                                    .noneMatch(match -> match.rows()
                                            .getFirst()
                                            .peer()
                                            .equals(move.row().peer())),
                    "an entered row stays",
                    row + " is gone");
        }
    }

    /** A row that a join had kept out, as the end of an enrolment does, lives on with its edits. */
    private void nothingComesBack() {
        boolean isMoreThanAKey =
                move.row().table().columns().size() > move.row().table().key().size();
        if (move.kind() == Move.Kind.INSERT && isMoreThanAKey) {
            Set<Value> known =
                    turn.before().rows().values().stream().flatMap(List::stream).collect(toSet());
            turn.cells().forEach(cell -> {
                Value value = turn.after().value(cell);
                requireOf(
                        cell,
                        !(value instanceof Value.Text)
                                || known.contains(value)
                                || move.cells().containsValue(value),
                        "a new row has nothing of an old one");
            });
        }
    }

    /** A cell that is new, or whose offers have changed, has one of them or what its own peer has typed. */
    private void hasSource(RowName.Cell cell) {
        Value value = turn.after().value(cell);
        Set<Value> offered = turn.implied().values(cell);
        boolean isId = cell.column() == cell.row().table().columns().size();
        boolean isLoserShown =
                move.takesAway() && before.own.contains(move.row()) && before.shown.containsEntry(cell, value);
        boolean mayStay = turn.keeps(cell)
                && (hasSameOffers(cell) || after.own.contains(cell.row()) || after.corrected.contains(cell));
        requireOf(
                cell,
                mayStay
                        || (isId && !turn.before().has(cell.row()))
                        || offered.contains(value)
                        || isLoserShown
                        || losesItsWinner(cell)
                        || after.typed.containsEntry(cell, value)
                        || (!value.isReal() && (offered.isEmpty() || after.hidden.contains(cell.row())))
                        || mayPassUnseen(cell),
                "a value has a source");
    }

    /** An update elsewhere is later than all that a cell has, so what a match newly makes of it wins. */
    private void needNotChange(RowName.Cell cell) {
        if (move.kind() != Move.Kind.UPDATE
                || move.clears()
                || move.reroutes()
                || move.row().table().name().equals(LOOK_UP)
                || after.hidden.contains(cell.row())
                || cell.row().peer().equals(move.row().peer())) {
            return;
        }
        Set<Value> updated = turn.newOffers(cell).stream()
                .filter(offer -> turn.impliedBefore().matches(cell.row()).contains(offer.match()))
                .map(Implied.Offer::value)
                .collect(toSet());
        requireOf(cell, updated.isEmpty() || updated.contains(turn.after().value(cell)), "a later edit arrives");
    }

    private void mayChange(RowName.Cell cell) {
        Value was = turn.before().value(cell);
        Value value = turn.after().value(cell);
        boolean isRepeated = (move.cells().containsValue(value) || turn.restatesAResult())
                && turn.implied().values(cell).contains(value);
        if (isRepeated
                || losesItsWinner(cell)
                || mergesAgain(cell)
                || mayPassUnseen(cell)
                || (!value.isReal() && accepts(cell.row()))) {
            return;
        }
        requireOf(cell, !hasSameOffers(cell), "an edit changes only what it implies");
        boolean isEntered = before.standing.contains(cell)
                || (before.correctedAtHome.contains(cell) && !move.clears() && !move.reroutes());
        if (!was.isReal() || !isEntered) {
            return;
        }
        boolean isReplaced =
                turn.newOffers(cell).stream().anyMatch(offer -> offer.value().equals(value));
        boolean isAccepted = move.takesAway() && accepts(cell.row());
        requireOf(cell, isAccepted || (isReplaced && move.kind() != Move.Kind.DELETE), "an entered value stays");
    }

    /** "If the winner is deleted, the loser shows": a delete ends the own row in which the cell's value was entered, and an earlier one is back. */
    private boolean losesItsWinner(RowName.Cell cell) {
        Set<RowName> ended = Sets.difference(before.own, after.own);
        return move.kind() == Move.Kind.DELETE
                && before.shown.containsEntry(cell, turn.after().value(cell))
                && (ended.contains(before.changedBy.get(cell))
                        || before.typed.entries().stream()
                                .anyMatch(entry -> ended.contains(entry.getKey().row())
                                        && entry.getValue().equals(turn.before().value(cell))));
    }

    /** A later insert has brought back a hidden row, and "a real value beats a NULL" in the own row under its key. A new key is an insert too. */
    private boolean mergesAgain(RowName.Cell cell) {
        return move.inserts()
                && before.hidden.contains(cell.row())
                && before.own.contains(cell.row())
                && !before.standing.contains(cell)
                && !turn.before().value(cell).isReal()
                && turn.implied().values(cell).contains(turn.after().value(cell));
    }

    /** A correction travels on through a relay that hides its row, or out of a filter, where no query finds it. */
    private boolean mayPassUnseen(RowName.Cell cell) {
        return move.kind() == Move.Kind.UPDATE
                && (!turn.after().has(move.row())
                        || after.hidden.stream()
                                .anyMatch(row -> !row.peer().equals(cell.row().peer())
                                        && !row.peer().equals(move.row().peer())));
    }

    private boolean hasSameOffers(RowName.Cell cell) {
        return turn.implied().offers(cell).equals(turn.impliedBefore().offers(cell));
    }

    private boolean accepts(RowName row) {
        return network.peer(row.peer())
                .trust()
                .general()
                .acceptDeletes()
                .contains(move.row().peer());
    }

    private void requireOf(RowName.Cell cell, boolean holds, String property) {
        if (!holds) {
            throw new Broken(
                    property,
                    "%s is %s, was %s, and mappings give %s"
                            .formatted(
                                    cell,
                                    Values.text(turn.after().value(cell)),
                                    turn.before().has(cell.row())
                                            ? Values.text(turn.before().value(cell))
                                            : "not there",
                                    turn.implied().values(cell).stream()
                                            .map(Values::text)
                                            .sorted()
                                            .toList()));
        }
    }

    private static void require(boolean holds, String property, String finding) {
        if (!holds) {
            throw new Broken(property, finding);
        }
    }
}
