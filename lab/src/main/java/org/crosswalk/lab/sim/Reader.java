package org.crosswalk.lab.sim;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;

/** Follows one peer's steps across restarts, and fails if one is skipped, repeated, or shown and then lost. */
final class Reader {
    private Peer peer;
    private final Observer observer;
    private Tables tables;
    private long series;
    private long shown;
    private long startsOver;
    private boolean sameDisk;
    /** No client can read a peer that is recovering, so its steps are not followed. */
    private boolean wasRecovering;

    Reader(Peer peer, Observer observer) {
        this.peer = peer;
        this.observer = observer;
        this.tables = new Tables(peer);
    }

    Tables tables() {
        return tables;
    }

    /** It follows the steps across that too, unless the tables are others. */
    void redefined(Peer other) {
        sameDisk &= other.tables().keySet().equals(peer.tables().keySet());
        peer = other;
    }

    void diskReplaced() {
        sameDisk = false;
    }

    /** Catches up with the steps that reached the disk but were not published before the peer stopped. */
    void opened(Engine engine) {
        tables = tables.peer().equals(peer) ? tables : tables.copyFor(peer);
        if (!sameDisk || wasRecovering || isRecovering(engine) || engine.stepSeries() != series) {
            startOver(engine).run();
            return;
        }
        if (engine.lastStep() < shown) {
            throw new AssertionError(
                    "%s showed step %d, but restarts at step %d".formatted(peer.name(), shown, engine.lastStep()));
        }
        while (shown < engine.lastStep()) {
            publish(whole(
                    engine,
                    engine.steps(shown, 100)
                            .filter(steps -> !steps.isEmpty())
                            .orElseThrow(
                                    () -> new AssertionError(peer.name() + " has lost the steps after " + shown))));
        }
        tables.requireSameAs(Tables.readFrom(engine, peer));
    }

    /** Returns what publishes the turn that the engine has just taken. */
    Runnable turned(Engine engine, List<Step> taken) {
        List<Step> steps = whole(engine, taken);
        observer.turned(peer.name(), engine, steps);
        return wasRecovering || engine.stepSeries() != series ? startOver(engine) : () -> publish(steps);
    }

    /** The same steps, with the parts of large ones put together. */
    static List<Step> whole(Engine engine, List<Step> steps) {
        return steps.stream()
                .map(step -> step.isInParts() ? whole(engine, step) : step)
                .toList();
    }

    private static Step whole(Engine engine, Step step) {
        List<String> transactions = new ArrayList<>();
        List<Step.Change> changes = new ArrayList<>();
        byte[] place = null;
        do {
            Step.Part part = engine.part(step.number(), place).orElseThrow();
            transactions.addAll(part.transactions());
            changes.addAll(part.changes());
            place = part.next();
        } while (place != null);
        if (changes.size() != step.size()) {
            throw new AssertionError("a step of %d changes has %d".formatted(step.size(), changes.size()));
        }
        return new Step(step.number(), transactions, changes);
    }

    private static boolean isRecovering(Engine engine) {
        return engine.status().state().equals("recovering");
    }

    private Runnable startOver(Engine engine) {
        sameDisk = false;
        long number = ++startsOver;
        wasRecovering = isRecovering(engine);
        series = engine.stepSeries();
        long last = engine.lastStep();
        boolean isReady = !wasRecovering;
        Tables read = Tables.readFrom(engine, peer);
        return () -> {
            // A later turn may have started over too, and may never be published.
            sameDisk = number == startsOver;
            shown = last;
            tables = read;
            observer.startedOver(peer.name(), read);
            if (isReady) {
                observer.recovered(peer.name(), read);
            }
        };
    }

    private void publish(List<Step> steps) {
        for (Step step : steps) {
            if (step.number() != shown + 1) {
                throw new AssertionError("%s shows step %d after %d".formatted(peer.name(), step.number(), shown));
            }
            shown++;
            tables.apply(step.changes());
            observer.stepped(peer.name(), step, tables);
        }
    }
}
