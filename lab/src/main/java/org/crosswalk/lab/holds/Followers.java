package org.crosswalk.lab.holds;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Premise;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.lab.sequential.Input;
import org.crosswalk.lab.sequential.Receiver;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Finds the transactions that show although they need a held one. */
record Followers(Reading reading) {
    private static final String OUT_OF_ORDER = "follows a held one under strict_order";

    /** Whether one updates a row and also ends its last support that shows. The rule allows holding it, and showing it. */
    boolean hasArguableOne() {
        return inputsByTransaction().values().stream()
                .anyMatch(inputs -> inputs.stream()
                        .anyMatch(input -> !input.isCounted()
                                && updatesAHeldRow(
                                        input,
                                        inputs,
                                        row(
                                                input,
                                                reading.shown(),
                                                input.tau().txn().inRound(Tau.ROUNDS)))));
    }

    List<Fault> faults() {
        Plan plan = reading.plan();
        // Only the first, since holding it may spare a later one.
        Stream<Fault> ofRemoteInputs = inputsByTransaction().entrySet().stream()
                .flatMap(
                        entry -> why(entry.getKey(), entry.getValue()).stream().map(why -> fault(entry.getKey(), why)));
        Stream<Fault> ofRowsLetThrough = reading.shown()
                .inputs()
                .filter(this::isRead)
                .flatMap(input -> reading.strictAuthor(input).stream())
                .filter(this::isBehindAStrictHold)
                .map(txn -> fault(txn, OUT_OF_ORDER));
        Stream<Fault> ofOwnUpdates = reading.shown()
                .inputs()
                .filter(input -> input.kind() == State.EDIT && input.tau().origin() == plan.self && isRead(input))
                .filter(input -> input.body().birth().origin() == plan.self
                        && reading.isHeld(input.body().birth()))
                .map(input -> fault(input.tau().txn(), "updates a row that a held own one has inserted"));
        return Streams.concat(ofRowsLetThrough, ofOwnUpdates, ofRemoteInputs)
                .limit(1)
                .toList();
    }

    /** Whether an earlier transaction of its origin is held, and the peer asks for that origin's order. */
    boolean isBehindAStrictHold(Tau txn) {
        return reading.isStrict(txn)
                && reading.held().stream()
                        .anyMatch(other -> other.txn().origin() == txn.origin()
                                && other.txn().isBefore(txn));
    }

    /** Of those that might need a held one. */
    private Map<Tau, List<Input>> inputsByTransaction() {
        if (reading.held().isEmpty()) {
            return Map.of();
        }
        return reading.whole()
                .inputs()
                .filter(input -> input.tau().origin() != reading.plan().self
                        && !reading.isHeld(input)
                        && !reading.isHeld(input.tau()))
                .filter(this::isRead)
                .collect(Collectors.groupingBy(input -> input.tau().txn(), TreeMap::new, Collectors.toList()));
    }

    private Fault fault(Tau txn, String why) {
        Plan plan = reading.plan();
        return new Fault(Fault.Kind.NEEDS_A_HELD_ONE, plan.name(txn) + " " + why, Writer.whole(txn, plan));
    }

    private boolean isRead(Input input) {
        return reading.whole().isTable(input.item().rel()) || input.item().rel().isBindings();
    }

    private Optional<String> why(Tau txn, List<Input> inputs) {
        if (isBehindAStrictHold(txn) && doesAnything(inputs)) {
            return Optional.of(OUT_OF_ORDER);
        }
        if (inputs.stream()
                .anyMatch(input -> input.isCounted()
                        && input.kind() == State.START
                        && input.body().needs(Tau.NONE).has(txn)
                        && input.body().needs(txn).any(reading::isHeld))) {
            return Optional.of("edits a repeated row that has a value of a held one");
        }
        if (inputs.stream()
                .anyMatch(input -> input.isCounted()
                        && input.kind() == State.START
                        && !input.body().needs(Tau.NONE).any(reading::isHeld)
                        && meetsAKeptKey(input)
                        && ((input.body().latest().isSome()
                                        && input.body().member().isNone())
                                || followsANewNumber(input)))) {
            return Optional.of("repeats an entered row under a key that only a hold keeps");
        }
        if (inputs.stream().anyMatch(input -> input.isCounted() && supports(input) && needsWhatAHeldOneMade(input))) {
            return Optional.of("repeats a row of which the peer's own mappings have made more for a held one");
        }
        for (Input input : Iterables.filter(inputs, each -> !each.isCounted())) {
            String row = input.item().rel().table.name()
                    + Constraints.text(input.item().key());
            if (input.kind() != State.END
                    && reading.asShown(input, reading.shown()).body().needs(txn).any(reading::isHeld)) {
                return Optional.of("brings " + row + " a value that is made from a held one");
            } else if (updatesAHeldRow(input, inputs, rowBefore(input, reading.shown()))) {
                return Optional.of("updates " + row + ", which only a held one supports");
            } else if (dropsAKeptValue(input)) {
                return Optional.of("takes a value from " + row + " that only a hold keeps, and that it does not beat");
            } else if (endsAHeldMove(input)) {
                return Optional.of("ends " + row + ", which a held one has moved there");
            } else if (meetsAKeptKey(input)) {
                return Optional.of("takes or frees the key " + row + ", which only a hold keeps");
            }
        }
        return Optional.empty();
    }

    /** A match that it adds and takes away again is nothing. */
    private static boolean doesAnything(List<Input> inputs) {
        Map<Long, Integer> matches = new HashMap<>();
        inputs.forEach(input -> matches.merge(input.source(), input.kind() == State.END ? -1 : 1, Integer::sum));
        return inputs.stream().anyMatch(input -> !input.isCounted() || matches.getOrDefault(input.source(), 0) != 0);
    }

    private boolean updatesAHeldRow(Input input, List<Input> ofItsTransaction, @Nullable Life seen) {
        Life real = rowBefore(input, reading.whole());
        return givesValues(input)
                && real != null
                && (input.body().birth().isNone()
                        || real.births().has(input.body().birth()))
                && (seen == null || !seen.births().any(real.births()::has) || isReplacedForReaders(input))
                && ofItsTransaction.stream().noneMatch(other -> other.item().equals(input.item()) && supports(other));
    }

    private boolean isReplacedForReaders(Input input) {
        Set<Long> real = before(input, reading.whole()).inputs().stream()
                .map(Statement::source)
                .collect(Collectors.toSet());
        return supportingSources(before(input, reading.whole())).contains(input.source())
                && Collections.disjoint(supportingSources(before(input, reading.shown())), real);
    }

    private static List<Long> supportingSources(State row) {
        return row.inputs().stream()
                .filter(said -> said.claim().exists())
                .map(Statement::source)
                .toList();
    }

    private static State before(Input input, Receiver peer) {
        return peer.before(input.tau().txn())
                .state(input.item().rel(), input.item().key());
    }

    private boolean dropsAKeptValue(Input input) {
        if (input.kind() != State.CHANGE
                || input.item().rel().isBindings()
                || !input.body().isForReaders()
                || !(before(input, reading.shown()).statementOf(input.source()) instanceof Statement seen)
                || !(before(input, reading.whole()).statementOf(input.source()) instanceof Statement said)) {
            return false;
        }
        for (int column = 0; column < input.body().cells().length; column++) {
            for (Cell kept = seen.claim().cell(column);
                    kept != null && input.body().cell(column) != null;
                    kept = kept.next()) {
                if (kept.kind() == Cell.Kind.ENTERED
                        && kept.author().origin() != input.tau().origin()
                        && strongAs(kept, said.claim().cell(column), input)
                                .noneMatch(other -> other.kind() != Cell.Kind.NULL)
                        && strongAs(kept, input.body().cell(column), input)
                                .findAny()
                                .isEmpty()) {
                    return true;
                }
            }
        }
        return false;
    }

    private static Stream<Cell> strongAs(Cell value, @Nullable Cell chain, Input at) {
        Rel rel = at.item().rel();
        return Stream.iterate(chain, Objects::nonNull, Cell::next)
                .filter(other ->
                        !other.age().isBefore(value.age()) && rel.rank(other.author()) >= rel.rank(value.author()));
    }

    private boolean endsAHeldMove(Input input) {
        return (input.kind() == State.END || input.kind() == State.START)
                && before(input, reading.whole()).statementOf(input.source()) instanceof Statement ended
                && ended.claim().exists()
                && ended.claim().is(Claim.MOVED)
                && ended.claim()
                        .support()
                        .needs()
                        .any(edit -> (edit.isAfter(ended.claim().birth())
                                        || (ended.claim().isTakenOver()
                                                && edit.isOfSameTxn(
                                                        ended.claim().birth())))
                                && reading.isHeld(edit));
    }

    private boolean meetsAKeptKey(Input input) {
        Life real = rowBefore(input, reading.whole());
        Life seen = rowBefore(input, reading.shown());
        return (supports(input) || isDeleteAtOrigin(input))
                && seen != null
                && !seen.births().has(input.body().birth())
                && (real == null || !real.births().has(seen.birth()));
    }

    /** Whether the gathered row that readers see under its key had gone, as its rows began another, or for one that a value tells from it. */
    private boolean followsANewNumber(Input input) {
        Rel rel = input.item().rel();
        Life seen = requireNonNull(rowBefore(input, reading.shown()));
        return rel.isParent
                && before(input, reading.whole()).lives(rel).stream()
                        .filter(gone -> !gone.isLive() && gone.births().has(seen.birth()))
                        .anyMatch(gone -> new Foundlings(reading)
                                        .isGatheredForAnother(
                                                rel,
                                                input.item().key(),
                                                gone,
                                                input.tau().txn())
                                || reading.whole().before(gone.left().inRound(Tau.ROUNDS)).rows(rel).stream()
                                        .map(Image::life)
                                        .anyMatch(heir -> heir.since().equals(gone.left())
                                                && gone.statements().stream()
                                                        .anyMatch(support -> support.claim()
                                                                        .birth()
                                                                        .isNone()
                                                                && support.members()
                                                                        .has(heir.birth()))));
    }

    private boolean needsWhatAHeldOneMade(Input repeat) {
        Premise row = new Premise(repeat.item().rel(), repeat.item().key());
        return row.rel().isReadHere
                && !repeat.body().needs(Tau.NONE).any(reading::isHeld)
                && reading.whole()
                        .inputs()
                        .filter(first -> first.item().equals(repeat.item()) && first.isCounted() && supports(first))
                        .map(first -> first.tau().txn())
                        .filter(txn -> txn.isBefore(repeat.tau().txn()) && reading.isHeld(txn))
                        .anyMatch(txn -> row.hasMoreThanCopies(
                                reading.plan(), reading.whole().now(), txn));
    }

    private static boolean supports(Input input) {
        return input.kind() == State.START
                && input.body().exists()
                && input.body().isForReaders();
    }

    private static boolean isDeleteAtOrigin(Input input) {
        return input.kind() == State.END
                && input.body().exists()
                && input.body().birth().isSome();
    }

    private static boolean givesValues(Input input) {
        return (input.kind() == State.START || input.kind() == State.CHANGE)
                && input.body().isForReaders()
                && Arrays.stream(input.body().cells()).anyMatch(cell -> cell != null && !cell.equals(Cell.GONE));
    }

    private static @Nullable Life rowBefore(Input input, Receiver peer) {
        return row(input, peer, input.tau().txn());
    }

    private static @Nullable Life row(Input input, Receiver peer, Tau before) {
        Rel rel = input.item().rel();
        return rel.isBindings()
                ? null
                : peer.before(before).state(rel, input.item().key()).live(rel);
    }
}
