package org.crosswalk.driver;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.crosswalk.engine.Engine;
import org.crosswalk.engine.Job;
import org.crosswalk.engine.Ready;
import org.crosswalk.link.Links;
import org.crosswalk.link.Receiver;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.protocol.Status;
import org.crosswalk.rocks.StoreException;
import org.crosswalk.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Runs one engine on one thread: it hands it all the inputs that have come, takes a turn, and passes the result on. The
 * engine's jobs have another.
 */
final class Driver implements Receiver {
    /** Frames wait this long for others, so that they share a turn, a sync and the frames that they cause. */
    private static final long FRAME_PATIENCE_MS = Long.getLong("crosswalk.framePatienceMs", 4);

    private final Engine engine;
    private final Links links;
    private final Steps steps;
    private final Meters meters;
    private final Syncer syncer;
    private final Requests requests = new Requests();
    private final Inbox<Runnable> inbox = new Inbox<>();
    private final BlockingQueue<Job> jobs = new LinkedBlockingQueue<>();
    private final List<Thread> threads = new ArrayList<>();

    /** Reads that wait for this turn. Each looks at the engine, and returns the giving of its answer. */
    private final List<Function<Engine, Runnable>> reads = new ArrayList<>();

    private volatile Status status;

    private interface Loop {
        void run() throws InterruptedException;
    }

    Driver(Engine engine, Store store, Links links, Steps steps, Meters meters) {
        this.engine = engine;
        this.links = links;
        this.steps = steps;
        this.meters = meters;
        this.syncer = new Syncer(store::sync, meters);
        this.status = engine.status();
    }

    /** After a failure the driver takes no more turns, and has to be stopped. */
    void start(Consumer<Throwable> onFailure) {
        threads.add(thread("engine", this::takeTurns, onFailure));
        threads.add(thread("sync", syncer::run, onFailure));
        threads.add(thread("jobs", this::runJobs, onFailure));
    }

    /** Fails the requests that are open and all later ones. Once it returns, the store is not touched again. */
    void stop(UnavailableException why) throws InterruptedException {
        requests.failAll(why);
        threads.forEach(Thread::interrupt);
        for (Thread thread : threads) {
            thread.join();
        }
    }

    /** As of the last turn whose effects were released. */
    Status lastStatus() {
        return status;
    }

    CompletableFuture<Outcome> submit(@Nullable String id, List<Edit> edits) {
        return requests.openCommit(edits.size(), request -> inbox.add(() -> engine.submit(request, id, edits), 0));
    }

    /** Tells the engine something before its next turn. */
    void tell(Consumer<Engine> input, long patienceMs) {
        inbox.add(() -> input.accept(engine), patienceMs);
    }

    /** Asks the engine something after its next turn, and answers once all that the engine knew then is on disk. */
    <T> CompletableFuture<T> read(Function<Engine, T> question) {
        return requests.openRead(answer -> inbox.add(() -> reads.add(_ -> ask(question, answer)), 0));
    }

    private <T> Runnable ask(Function<Engine, T> question, CompletableFuture<T> answer) {
        try {
            T result = question.apply(engine);
            return () -> answer.complete(result);
        } catch (StoreException e) {
            throw e;
        } catch (RuntimeException e) {
            // A read changes nothing, so a bad one need not cost the peer its links.
            return () -> answer.completeExceptionally(e);
        }
    }

    @Override
    public void connected(String neighbour, long connection) {
        inbox.add(() -> engine.connected(neighbour, connection), 0);
    }

    @Override
    public void received(String neighbour, long connection, byte[] frame) {
        meters.framesIn.increment();
        meters.bytesIn.add(frame.length);
        inbox.add(
                () -> {
                    if (!engine.receive(neighbour, connection, frame)) {
                        links.hangUp(neighbour, connection, "it sent a malformed frame");
                    }
                },
                FRAME_PATIENCE_MS);
    }

    @Override
    public void disconnected(String neighbour, long connection) {
        inbox.add(() -> engine.disconnected(neighbour, connection), 0);
    }

    private void takeTurns() throws InterruptedException {
        long wakeAtMs = 0;
        while (true) {
            wakeAtMs = takeTurn(inbox.take(wakeAtMs));
        }
    }

    private void runJobs() throws InterruptedException {
        while (true) {
            run(jobs.take());
        }
    }

    private void run(Job job) {
        job.run();
        tell(_ -> engine.finished(job), 0);
    }

    private long takeTurn(List<Runnable> inputs) throws InterruptedException {
        long startNs = System.nanoTime();
        inputs.forEach(Runnable::run);
        Ready ready = engine.turn(Clock.nowMs(), System.currentTimeMillis());
        if (ready.job() != null) {
            jobs.add(ready.job());
        }
        Status after = engine.status();
        List<Runnable> answers = reads.stream().map(read -> read.apply(engine)).toList();
        reads.clear();
        boolean hasStartedOver = engine.stepSeries() != steps.series();
        engine.took(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
        meters.turns.addSince(startNs);
        syncer.release(ready.mustSync() || !answers.isEmpty(), () -> {
            status = after;
            if (hasStartedOver) {
                throw new StartedOverException();
            }
            carryOut(ready);
            answers.forEach(Runnable::run);
        });
        return ready.wakeAtMs();
    }

    private void carryOut(Ready ready) {
        if (!ready.steps().isEmpty()) {
            steps.publish(ready.steps());
        }
        ready.answers().forEach(requests::answer);
        if (!ready.frames().isEmpty()) {
            links.send(ready.frames());
            meters.framesOut.add(ready.frames().size());
            ready.frames().forEach(frame -> meters.bytesOut.add(frame.bytes().length));
        }
    }

    private static Thread thread(String name, Loop loop, Consumer<Throwable> onFailure) {
        return Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler((_, problem) -> onFailure.accept(problem))
                .start(() -> {
                    try {
                        loop.run();
                    } catch (InterruptedException | CancellationException _) {
                        // This is how the driver is stopped.
                    }
                });
    }
}
