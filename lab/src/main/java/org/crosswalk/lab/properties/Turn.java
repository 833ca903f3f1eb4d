package org.crosswalk.lab.properties;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.network.Network;

/** One move, with what was read and what the mappings implied before and after it. */
record Turn(Move move, Reading before, Implied impliedBefore, Reading after, Implied implied) {
    Turn(Network network, Move move, Reading before, Reading after) {
        this(move, before, new Implied(network, before), after, new Implied(network, after));
    }

    /** The rows that the move names or cascades to, if it is a delete. */
    Set<RowName> deleted() {
        return move.kind() == Move.Kind.DELETE ? before.withDescendants(move.row()) : Set.of();
    }

    /** Whether every match that gave the row has lost one of its rows. One that a filter has only put aside has not. */
    boolean losesItsSources(RowName row) {
        return move.kind() == Move.Kind.DELETE
                && implied.matches(row).isEmpty()
                && !impliedBefore.matches(row).isEmpty()
                && impliedBefore.matches(row).stream()
                        .noneMatch(match -> match.rows().stream().allMatch(after::has));
    }

    Set<Implied.Offer> newOffers(RowName.Cell cell) {
        return Sets.difference(implied.offers(cell), impliedBefore.offers(cell));
    }

    /** Whether an operand has changed somewhere without changing the result, which then counts as entered again. */
    boolean restatesAResult() {
        return lastingCells()
                .anyMatch(cell -> newOffers(cell).stream()
                        .anyMatch(offer -> offer.operands().size() > 1
                                && impliedBefore.values(cell).contains(offer.value())));
    }

    boolean keeps(RowName.Cell cell) {
        return before.has(cell.row())
                && after.has(cell.row())
                && before.value(cell).equals(after.value(cell));
    }

    Stream<RowName.Cell> cells() {
        return after.rows().keySet().stream()
                .flatMap(row -> IntStream.range(
                                0, requireNonNull(after.rows().get(row)).size())
                        .mapToObj(row::cell));
    }

    /** The cells of the rows that are there before and after. */
    Stream<RowName.Cell> lastingCells() {
        return cells().filter(cell -> before.has(cell.row()));
    }
}
