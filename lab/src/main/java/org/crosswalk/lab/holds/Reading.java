package org.crosswalk.lab.holds;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.core.meaning.Plan;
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
                .filter(input -> input.isCounted() && input.kind() != State.END && isEnteredByItsHeldWriter(input))
                .map(Input::source)
                .collect(Collectors.toSet());
        shown = held.isEmpty() ? whole : whole.with(input -> !isHeld(input) && !heldRepeats.contains(input.source()));
        tables = shown.now().shown();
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
        return !faults().isEmpty() || new Followers(this).hasArguableOne();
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
    private boolean isEnteredByItsHeldWriter(Input input) {
        return isHeld(input.tau())
                && input.body().needs(Tau.NONE).has(input.tau().txn());
    }
}
