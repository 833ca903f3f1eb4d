package org.crosswalk.lab.simulation.second;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.simulation.check.Checker;
import org.crosswalk.lab.simulation.check.Violation;
import org.crosswalk.protocol.Step;

/**
 * Promise 2, exactly, between two quiet phases without a fault. After each step, a peer shows what the reference makes of
 * some prefix of each origin's log, and those prefixes only grow. So a lone transaction is one step. Its origin may take
 * a second for what comes back round a cycle, which is why a peer that edits among others is not judged here.
 */
final class StepsAreWholeTransactions implements Checker {
    private final ReferenceScene scene;
    private final Map<String, List<Tables>> shown = new TreeMap<>();
    private Set<Transaction> settled = Set.of();
    private boolean disturbed;

    StepsAreWholeTransactions(ReferenceScene scene) {
        this.scene = scene;
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        shown.computeIfAbsent(peer, _ -> new ArrayList<>()).add(tables.copy());
    }

    @Override
    public void disturbed() {
        disturbed = true;
    }

    @Override
    public void settled(long workMs) {
        List<Transaction> logs = scene.logs();
        if (!disturbed) {
            shown.forEach((peer, states) -> {
                if (fresh(peer).isEmpty()) {
                    judge(peer, states);
                } else if (logs.size() == settled.size() + 1 && states.size() > 2) {
                    throw new Violation(this, peer + " showed its own lone transaction in " + states.size() + " steps");
                }
            });
        }
        settled = Set.copyOf(logs);
        shown.clear();
        disturbed = false;
    }

    private void judge(String peer, List<Tables> states) {
        List<Set<Transaction>> prefixes = prefixes();
        List<Set<Transaction>> possible = List.of(settled);
        for (int i = 0; i < states.size(); i++) {
            Tables state = states.get(i);
            List<Set<Transaction>> before = possible;
            List<Set<Transaction>> later = prefixes.stream()
                    .filter(prefix -> before.stream().anyMatch(prefix::containsAll))
                    .toList();
            possible = later.stream()
                    .filter(prefix -> difference(prefix, state).isEmpty())
                    .toList();
            if (possible.isEmpty()) {
                String nearest = later.stream()
                        .sorted(Comparator.comparingInt(
                                prefix -> difference(prefix, state).length()))
                        .limit(4)
                        .map(prefix -> "\nagainst the meaning with " + newIds(prefix) + ":" + difference(prefix, state))
                        .collect(Collectors.joining());
                throw new Violation(
                        this,
                        "step %d of %d since the last quiet phase at %s shows no whole transactions%s"
                                .formatted(i + 1, states.size(), peer, nearest));
            }
        }
    }

    /** All that was settled, with each choice of a prefix of what each origin has logged since. */
    private List<Set<Transaction>> prefixes() {
        List<Set<Transaction>> all = List.of(settled);
        for (String origin : scene.network().peers().keySet()) {
            List<Transaction> fresh = fresh(origin);
            all = all.stream()
                    .flatMap(base -> IntStream.rangeClosed(0, fresh.size())
                            .mapToObj(count -> Stream.concat(
                                            base.stream(), fresh.stream().limit(count))
                                    .collect(Collectors.toSet())))
                    .toList();
        }
        return all;
    }

    private List<Transaction> fresh(String origin) {
        return scene.log(origin).stream()
                .filter(transaction -> !settled.contains(transaction))
                .toList();
    }

    private List<String> newIds(Set<Transaction> prefix) {
        return prefix.stream()
                .filter(transaction -> !settled.contains(transaction))
                .map(scene::id)
                .sorted()
                .toList();
    }

    private String difference(Set<Transaction> prefix, Tables state) {
        return Difference.between(scene.meaning(prefix, state.peer().name()), state);
    }
}
