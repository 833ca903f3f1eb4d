package org.crosswalk.lab.holds;

import com.google.common.collect.Sets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Home;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Premise;
import org.crosswalk.core.meaning.State;
import org.crosswalk.lab.sequential.Input;
import org.crosswalk.lab.sequential.Receiver;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.value.Tau;

/** What a reader of one peer sees under a set of holds: the same rules, applied to the other inputs. */
final class Reading {
    private final Receiver whole;
    private final Set<Writer> held;
    private final Receiver shown;
    private final Tables tables;

    Reading(Receiver whole, Set<Writer> held) {
        this.whole = whole;
        this.held = Set.copyOf(held);
        Set<Long> heldRepeats = whole.inputs()
                .filter(input -> input.isCounted() && input.kind() != State.END && hasHeldValue(input))
                .map(Input::source)
                .collect(Collectors.toSet());
        shown = held.isEmpty() ? whole : withCopies(input -> !isHeld(input) && !heldRepeats.contains(input.source()));
        tables = shown.now().shown();
    }

    /** A held transaction may only have been the first to bring a row that others bring too. Its copies within the peer show with it. */
    private Receiver withCopies(Predicate<Input> isTold) {
        Receiver reader = whole.with(isTold, this::asShown);
        return whole.inputs().noneMatch(input -> isCopyOfShown(input, reader))
                ? reader
                : whole.with(isTold.or(input -> isCopyOfShown(input, reader)), this::asShown);
    }

    private boolean isCopyOfShown(Input copy, Receiver reader) {
        if (copy.isFromAbroad()
                || copy.isCounted()
                || copy.kind() != State.START
                || copy.body().homes().isEmpty()
                || !isHeld(copy)
                || copy.body().needs(Tau.NONE).any(this::isHeld)) {
            return false;
        }
        Home home = copy.body().homes().getLast();
        List<Premise> matched = plan().tables.stream()
                .filter(rel ->
                        rel.id == home.table() && rel.copies.get(copy.item().rel().id))
                .flatMap(rel -> new Premise(rel, plan().open(home.key()))
                                .withJoined(
                                        plan(),
                                        whole.now(),
                                        copy.tau().txn(),
                                        copy.item().rel())
                                .stream())
                .toList();
        List<Input> causes = whole.inputs()
                .filter(input -> input.tau().isOfSameTxn(copy.tau())
                        && matched.contains(
                                new Premise(input.item().rel(), input.item().key())))
                .toList();
        return !causes.isEmpty()
                && causes.stream()
                        .allMatch(cause -> cause.isCounted()
                                ? cause.kind() == State.START
                                        && reader.now()
                                                        .state(
                                                                cause.item().rel(),
                                                                cause.item().key())
                                                        .statementOf(cause.source())
                                                != null
                                : isCopyOfShown(cause, reader));
    }

    Input asShown(Input input, Receiver reader) {
        Claim body = withOldValues(input, reader);
        if (Writer.of(input, plan()).isEcho()
                && !input.isCounted()
                && (input.kind() == State.START || input.kind() == State.CHANGE)
                && body.needs(input.tau().txn()).any(this::isHeld)) {
            body = input.kind() == State.START && body.exists() && isHeld(body.root())
                    ? Claim.NOTHING
                    : withoutHeldValues(body);
        }
        return new Input(
                input.item(), input.tau(), input.source(), input.kind(), body, input.match(), input.isFromAbroad());
    }

    /** Nothing of a held transaction shows because an own one brings it back. */
    private Claim withoutHeldValues(Claim echo) {
        Cell[] cells = new Cell[echo.cells().length];
        for (int column = 0; column < cells.length; column++) {
            for (Cell cell = echo.cell(column); cell != null; cell = cell.next()) {
                cells[column] = cell.needs().any(this::isHeld) ? cells[column] : cell.before(cells[column]);
            }
        }
        return echo.withCells(cells);
    }

    /** The old values of a held update stay, also if their row gets another key meanwhile. */
    private Claim withOldValues(Input input, Receiver reader) {
        if (input.kind() != State.START
                || !input.body().is(Claim.MOVED)
                || !input.body().needs(input.tau().txn()).any(this::isHeld)) {
            return input.body();
        }
        Cell[] cells = input.body().cells().clone();
        Arrays.setAll(cells, column -> {
            List<Optional<Cell>> old = whole.inputs()
                    .filter(update -> update.kind() == State.CHANGE
                            && isHeld(update.tau())
                            && update.tau().isBefore(input.tau().txn()))
                    .filter(update -> update.item().rel().equals(input.item().rel())
                            && update.body().birth().equals(input.body().birth()))
                    .filter(update -> cells[column] != null
                            && update.body().cell(column) instanceof Cell given
                            && given.isSameEdit(cells[column]))
                    .flatMap(update ->
                            Stream.ofNullable(reader.before(update.tau().txn())
                                    .state(update.item().rel(), update.item().key())
                                    .statementOf(update.source())))
                    .map(earlier -> Optional.ofNullable(earlier.claim().cell(column)))
                    .distinct()
                    .toList();
            return old.size() == 1 ? old.getFirst().orElse(null) : cells[column];
        });
        return input.body().withCells(cells);
    }

    Plan plan() {
        return whole.plan();
    }

    /** The peer as its mappings read it, with nothing hidden. */
    Receiver whole() {
        return whole;
    }

    Receiver shown() {
        return shown;
    }

    Tables tables() {
        return tables;
    }

    Set<Writer> held() {
        return held;
    }

    /** Whether all of it is. */
    boolean isHeld(Tau txn) {
        return held.contains(Writer.whole(txn.txn(), plan()));
    }

    Reading with(Set<Writer> more) {
        return new Reading(whole, Sets.union(held, more));
    }

    Reading without(Writer lifted) {
        return new Reading(whole, Sets.difference(held, Set.of(lifted)));
    }

    /** Those of the first kind that there are. */
    List<Fault> faults() {
        List<Fault> faults = new Followers(this).faults();
        return faults.isEmpty() ? new Breaches(this).faults() : faults;
    }

    /** Whether the rules allow holding more. */
    boolean isInDoubt() {
        return !faults().isEmpty() || new Followers(this).hasArguableOne() || new Foundlings(this).hasArguableOne();
    }

    boolean isHeld(Input input) {
        return input.body().canBeHeld()
                && (isHeld(input.tau())
                        || held.contains(Writer.of(input, plan()))
                        || strictAuthor(input).filter(this::isHeld).isPresent());
    }

    boolean isStrict(Tau txn) {
        Plan plan = plan();
        return plan.network.peer(plan.peers.get(plan.self)).trust().strictOrder().stream()
                .anyMatch(name -> plan.peer(name) == txn.origin());
    }

    /** Under {@code strict_order}, a row is held with the transaction that entered it, whichever has let it through. */
    Optional<Tau> strictAuthor(Input input) {
        return input.isCounted() || input.kind() != State.START || !input.body().exists()
                ? Optional.empty()
                : Optional.of(input.body().root()).filter(this::isStrict);
    }

    /** Such a value does not show because another row repeats it. */
    private boolean hasHeldValue(Input input) {
        return input.body().needs(Tau.NONE).any(this::isHeld);
    }
}
