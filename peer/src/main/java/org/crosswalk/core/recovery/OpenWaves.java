package org.crosswalk.core.recovery;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.admission.waiting.Arrival;
import org.crosswalk.core.delivery.Delivery;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.delivery.Message;
import org.crosswalk.core.delivery.Rewrites;
import org.crosswalk.core.replay.Bounds;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Firing;
import org.crosswalk.core.replay.Slice;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * A recovery files each event under the transaction of its tau, which is wrong for what an open wave has rewritten. So at its end it takes
 * the open waves back, and runs them again one by one. No timeline changes by that, but readers get each rewrite only with its wave,
 * and this peer has its {@link Rewrites} again.
 */
final class OpenWaves {
    /** Timelines do not say which edit caused an event. */
    private static final int NO_EDIT = Integer.MAX_VALUE;

    private record Input(int feed, int via, Change change) {}

    private static final class Wave {
        final Map<Input, Integer> counts = new LinkedHashMap<>();
        final Set<Tau> rests = new TreeSet<>();
    }

    private final Layers layers;
    private final Delivery delivery;
    /** What each has brought at its own taus. */
    private final SequencedMap<Tau, Wave> own = new TreeMap<>();
    /** What each has brought at the taus of others, in the order of arrival. */
    private final SequencedMap<Tau, Wave> rewritten = new LinkedHashMap<>();
    /** By peer. It sums to nothing, unless a speaker breaks an invariant. */
    private final Map<Integer, Map<Change, Integer>> unsent = new TreeMap<>();

    OpenWaves(Layers layers) {
        this.layers = layers;
        delivery = layers.delivery();
    }

    /** Until a neighbour has supplied all, it keeps the rewrites itself. */
    void note(Link link, Message message, boolean hasSupplied) {
        if (!message.is(Message.CREDIT)) {
            message.changes().forEach(this::note);
        }
        if (message.is(Message.CREDIT) ? message.is(Message.REPAIR) : hasSupplied) {
            for (Change change : Rewrites.among(message.changes(), link.peer, message.wave())) {
                add(rewritten, message.wave(), Message.via(message.flags()), change)
                        .rests
                        .addAll(message.rests());
            }
        }
    }

    void note(Change change) {
        if (isOpen(change.tau.txn())) {
            add(own, change.tau.txn(), 0, change.counted(change.count).at(change.rel, change.feed, NO_EDIT));
        }
    }

    private static Wave add(Map<Tau, Wave> waves, Tau stamp, int via, Change change) {
        Wave wave = waves.computeIfAbsent(stamp, _ -> new Wave());
        wave.counts.merge(new Input(change.feed, via, change), change.count, OpenWaves::sum);
        return wave;
    }

    private boolean isOpen(Tau wave) {
        return layers.gate().isOpen(wave) || !delivery.pages.isSealed(wave) || delivery.pages.isStuck(wave);
    }

    /** The open waves that may have made these changes differ from what was said before, at the time of a settled transaction. */
    Set<Tau> possibleCauses(List<Change> changes) {
        return changes.stream()
                .map(change -> change.tau)
                .filter(tau -> !isOpen(tau.txn()))
                .max(Tau::compareTo)
                .map(this::possibleCausesUpTo)
                .orElse(Set.of());
    }

    /** A wave acts only from its own stamp on. A repair may act at any time. */
    Set<Tau> possibleCausesUpTo(Tau tau) {
        return Stream.concat(own.keySet().stream(), rewritten.keySet().stream())
                .filter(wave -> (wave.isBefore(tau) || wave.isRepair()) && isOpen(wave))
                .filter(wave -> !wave.equals(layers.meta().repair))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** There must be no jobs. */
    void runAgain() {
        runAgain(own);
        runAgain(rewritten);
        unsent.values().removeIf(Map::isEmpty);
        unsent.forEach(this::sendRest);
        unsent.clear();
    }

    private void sendRest(int peer, Map<Change, Integer> counts) {
        Tau repair = layers.meta().repair;
        List<Change> changes = new ArrayList<>();
        counts.forEach((change, count) -> changes.add(change.counted(count)));
        delivery.outboxes.send(
                delivery.link(peer), delivery.outboxes.root(repair), Message.REPAIR, repair, Set.of(), changes);
    }

    /** A sum of nothing takes its entry out of a map. */
    private static @Nullable Integer sum(int some, int more) {
        return some + more == 0 ? null : some + more;
    }

    private void runAgain(SequencedMap<Tau, Wave> waves) {
        waves.keySet().removeIf(wave -> !isOpen(wave));
        waves.reversed()
                .forEach((_, wave) -> byVia(wave, -1).values().forEach(changes -> run(Tau.NONE, 0, changes, Set.of())));
        waves.forEach((stamp, wave) -> byVia(wave, 1).forEach((via, changes) -> run(stamp, via, changes, wave.rests)));
        waves.clear();
    }

    private static Map<Integer, List<Change>> byVia(Wave wave, int sign) {
        Map<Integer, List<Change>> changes = new TreeMap<>();
        wave.counts.forEach((input, count) -> {
            boolean isCounted = input.change.kind == Change.COUNT;
            changes.computeIfAbsent(input.via, _ -> new ArrayList<>())
                    .addAll(Collections.nCopies(
                            isCounted ? 1 : Math.abs(count),
                            input.change.counted(sign * (isCounted ? count : Integer.signum(count)))));
        });
        return changes;
    }

    /** Without a wave, the changes are filed as all others were. So are those of this peer's transactions, which show at once. */
    private void run(Tau wave, int via, List<Change> changes, Set<Tau> rests) {
        boolean waits = wave.isSome() && (wave.origin() != layers.plan().self || wave.equals(layers.meta().repair));
        Arrival arrival = new Arrival(
                layers.gate(),
                layers.replay(),
                waits ? wave : layers.meta().repair,
                !waits ? Arrival.Kind.SUPPLY : wave.isRepair() ? Arrival.Kind.REPAIR : Arrival.Kind.REMOTE,
                via);
        Firing firing = layers.replay().apply(changes, arrival);
        arrival.restsOn(rests);
        layers.gate().file(arrival, waits);
        if (!waits) {
            arrival.main().uncover(layers.visibility(), layers.batch());
        }
        // Nothing is sent meanwhile, so what a recursion puts off need not wait for a lull.
        for (Firing next = firing; next != null; ) {
            next = speak(next, wave).afterLull();
        }
    }

    private Slice speak(Firing firing, Tau wave) {
        Slice slice = firing.run(Integer.MAX_VALUE, Bounds.NONE);
        slice.changes().forEach((peer, output) -> {
            delivery.rewrites.keepAmong(
                    delivery.link(peer),
                    layers.replay()::nextSerial,
                    new Message(0, wave, Tau.NONE, slice.rests(peer), output));
            Map<Change, Integer> counts = unsent.computeIfAbsent(peer, _ -> new LinkedHashMap<>());
            output.forEach(change -> counts.merge(change, change.count, OpenWaves::sum));
        });
        return slice;
    }
}
