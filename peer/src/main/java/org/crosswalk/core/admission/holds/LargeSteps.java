package org.crosswalk.core.admission.holds;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Steps;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** The steps that are being prepared for large waves, while those arrive. */
final class LargeSteps {
    /** Each makes every other step dearer. */
    private static final int MOST = 3;

    private final Checks checks;
    private final Steps steps;
    private final Limits limits;
    private final Map<Tau, LargeStep> byWave = new TreeMap<>();

    LargeSteps(Checks checks, Steps steps, Limits limits) {
        this.checks = checks;
        this.steps = steps;
        this.limits = limits;
    }

    private LargeStep begin() {
        return new LargeStep(checks, new PreparedStep(steps.newDraft()), 4 * limits.rowsPerSlice());
    }

    /** See {@link Holds#prepare}. */
    boolean prepare(Tau wave, List<PendingWrite> writes) {
        if (!byWave.containsKey(wave)
                && (byWave.size() == MOST || PendingWrite.weightOf(writes) < limits.rowsOfLargeWave())) {
            return false;
        }
        LargeStep step = byWave.computeIfAbsent(wave, _ -> begin());
        List<PendingWrite> some = new ArrayList<>();
        long weight = 0;
        for (PendingWrite write : writes) {
            if (weight < limits.rowsOfLargeWave() && !step.has(write)) {
                some.add(write);
                weight += write.weight();
            }
        }
        step.add(some);
        return weight >= limits.rowsOfLargeWave();
    }

    /** Whether these writes are large, or their step has been begun. */
    boolean concern(List<PendingWrite> writes) {
        return PendingWrite.weightOf(writes) >= limits.rowsOfLargeStep()
                || byWave.values().stream().anyMatch(step -> step.hasAnyOf(writes));
    }

    /** The step of these writes. Null if it has a fault. */
    @Nullable
    PreparedStep finish(List<PendingWrite> writes) {
        LargeStep step = null;
        // A step may have the writes of several waves, and none may outlast the showing of any of them.
        for (Iterator<LargeStep> all = byWave.values().iterator(); all.hasNext(); ) {
            LargeStep begun = all.next();
            if (begun.hasAnyOf(writes)) {
                all.remove();
                if (step == null && begun.isAmong(writes)) {
                    step = begun;
                } else {
                    drop(begun);
                }
            }
        }
        LargeStep whole = step != null ? step : begin();
        whole.add(writes.stream().filter(write -> !whole.has(write)).toList());
        if (!whole.isSound() || overtakesAHold(writes)) {
            drop(whole);
            return null;
        }
        whole.close();
        return whole.prepared();
    }

    /** Under {@code strict_order}. */
    private boolean overtakesAHold(List<PendingWrite> writes) {
        return writes.stream()
                .flatMap(write -> write.transactions().stream())
                .anyMatch(txn -> txn.isAfter(checks.standing().firstOf(txn.origin())));
    }

    void noteOtherStep(Collection<TrialRow> items) {
        byWave.values().forEach(step -> step.noteOtherStep(items));
        dropIf(LargeStep::isOutworn);
    }

    void noteHold(Tau writer) {
        byWave.values().forEach(step -> step.prepared().holdsToTry().add(writer));
    }

    /** Rows have changed that nobody has a list of. */
    void dropAll() {
        dropIf(_ -> true);
    }

    private void dropIf(Predicate<LargeStep> test) {
        if (!byWave.isEmpty()) {
            byWave.values().stream().filter(test).forEach(LargeSteps::drop);
            byWave.values().removeIf(test);
        }
    }

    private static void drop(LargeStep step) {
        step.close();
        step.prepared().draft().discard();
    }
}
