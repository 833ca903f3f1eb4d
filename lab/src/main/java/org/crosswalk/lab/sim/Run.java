package org.crosswalk.lab.sim;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.boundary.Ready;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.jspecify.annotations.Nullable;

/** One life of a peer's process: it drives an engine, and carries out each turn once the disk has caught up. */
final class Run {
    /** What a client is told when the peer stops before it answers. The transaction may or may not have been kept. */
    static final Outcome NO_ANSWER = new Outcome.Unavailable("no_answer", "the peer stopped before it answered");

    private record Turn(Ready ready, long batches, Runnable publish) {}

    private final Host host;
    private final Engine engine;
    private final Schedule schedule;
    private final Timing timing;
    private final long steadyOriginMs;
    private final Deque<Turn> turns = new ArrayDeque<>();
    private final Map<Long, Consumer<Outcome>> clients = new LinkedHashMap<>();
    private final Deque<Runnable> missedWhilePaused = new ArrayDeque<>();
    private long requests;
    private long nextTurnMs = Long.MAX_VALUE;
    private long syncedAtMs;
    private boolean paused;
    private boolean ended;

    Run(Host host, Engine engine, Schedule schedule, Timing timing) {
        this.host = host;
        this.engine = engine;
        this.schedule = schedule;
        this.timing = timing;
        // A steady clock starts anywhere, and elsewhere in the next process.
        this.steadyOriginMs = schedule.random().nextLong(1L << 32);
    }

    Engine engine() {
        return engine;
    }

    boolean paused() {
        return paused;
    }

    boolean owesNothing() {
        return clients.isEmpty()
                && turns.stream().allMatch(turn -> turn.ready().steps().isEmpty());
    }

    void input(Consumer<Engine> input) {
        act(() -> {
            input.accept(engine);
            bookTurn(schedule.within(timing.turnMs()));
        });
    }

    void submit(@Nullable String id, List<Edit> edits, Consumer<Outcome> client) {
        long request = ++requests;
        clients.put(request, client);
        input(target -> target.submit(request, id, edits));
    }

    void pause() {
        paused = true;
    }

    void resume() {
        paused = false;
        while (!paused && !missedWhilePaused.isEmpty()) {
            act(missedWhilePaused.remove());
        }
    }

    void end() {
        ended = true;
        engine.close();
        List<Consumer<Outcome>> waiting = new ArrayList<>(clients.values());
        clients.clear();
        waiting.forEach(client -> client.accept(NO_ANSWER));
    }

    private void act(Runnable action) {
        if (ended) {
            return;
        }
        if (paused) {
            missedWhilePaused.add(action);
            return;
        }
        try {
            action.run();
        } catch (MemoryStore.Full _) {
            host.failed();
        } catch (RuntimeException e) {
            throw new AssertionError("%s failed at %d ms: %s".formatted(host.name(), schedule.nowMs(), e), e);
        }
    }

    private void bookTurn(long atMs) {
        if (atMs < nextTurnMs) {
            nextTurnMs = atMs;
            schedule.at(
                    atMs,
                    () -> act(() -> {
                        if (nextTurnMs == atMs) {
                            turn();
                        }
                    }));
        }
    }

    private void turn() {
        nextTurnMs = Long.MAX_VALUE;
        Ready ready = engine.turn(steadyOriginMs + schedule.nowMs(), host.wallMs());
        turns.add(new Turn(ready, host.disk().batches(), host.reader().turned(engine, ready.steps())));
        long doneAtMs = ready.mustSync() ? schedule.within(timing.syncMs()) : schedule.nowMs();
        syncedAtMs = Math.max(syncedAtMs, doneAtMs + host.lagMs());
        schedule.at(syncedAtMs, () -> act(() -> carryOut(turns.remove())));
        if (ready.wakeAtMs() != Long.MAX_VALUE) {
            long wakeAtMs = Math.max(ready.wakeAtMs(), steadyOriginMs) - steadyOriginMs;
            bookTurn(Math.max(wakeAtMs, schedule.within(timing.turnMs())));
        }
    }

    private void carryOut(Turn turn) {
        Ready ready = turn.ready();
        if (ready.mustSync()) {
            host.disk().syncUpTo(turn.batches());
        }
        turn.publish().run();
        for (Ready.Answer answer : ready.answers()) {
            Consumer<Outcome> client = clients.remove(answer.request());
            if (client != null) {
                client.accept(answer.outcome());
            } else if (!ended) {
                throw new AssertionError(host.name() + " answered request " + answer.request() + " twice");
            }
        }
        ready.frames().forEach(host::send);
        if (engine.isToBeReopened() && owesNothing()) {
            host.kill();
            host.start();
        }
    }
}
