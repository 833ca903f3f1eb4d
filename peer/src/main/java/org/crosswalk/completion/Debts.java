package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What this peer still waits for in each wave, and what it does when that has come. The outboxes alone restore it after a restart. */
final class Debts {
    private static final class Debt {
        int open;
        final List<Runnable> whenPaid = new ArrayList<>(1);
    }

    private final Map<Wave, Debt> debts = new HashMap<>();

    void add(Wave wave) {
        debts.computeIfAbsent(wave, _ -> new Debt()).open++;
    }

    void pay(Wave wave) {
        Debt debt = requireNonNull(debts.get(wave));
        if (--debt.open == 0) {
            debts.remove(wave);
            debt.whenPaid.forEach(Runnable::run);
        }
    }

    boolean isOpen(Wave wave) {
        return debts.containsKey(wave);
    }

    /** The waves that neighbours have caused and that have not ended, but for those that {@link #tie} may prolong. */
    List<Wave> relayed() {
        return debts.keySet().stream()
                .filter(wave -> wave.depth() > (wave.carrier().isRepair() ? 2 : 1))
                .toList();
    }

    /** Makes a wave last at least as long as another. */
    void tie(Wave wave, Wave other) {
        add(wave);
        whenPaid(other, () -> pay(wave));
    }

    void whenPaid(Wave wave, Runnable action) {
        Debt debt = debts.get(wave);
        if (debt == null) {
            action.run();
        } else {
            debt.whenPaid.add(action);
        }
    }
}
