package org.crosswalk.host.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.engine.Rechecking;
import org.crosswalk.core.lineage.DiskState;
import org.crosswalk.core.lineage.DiskVersion;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.host.credentials.Roster;
import org.crosswalk.host.link.Links;
import org.crosswalk.host.rocks.RocksStore;
import org.crosswalk.host.sql.SqlTables;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Peer;
import org.jspecify.annotations.Nullable;

/** One opening of a peer's data: the store, the engine on it, its driver and its tables. Any thread may call it. */
public final class Instance {
    private static final long HOUSEKEEPING_PATIENCE_MS = 1000;
    private static final long VERSION_PATIENCE_MS = 500;
    private static final Executor AFTER_A_MOMENT = CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS);

    private final RocksStore store;
    private final Links links;
    private final StepPublisher steps;
    private final Driver driver;
    private final SqlTables tables;
    private final LongUnaryOperator streamSeries;
    private final BooleanSupplier isToBeReopened;
    private long lastForgotten;
    private List<Long> keysNoted = List.of();
    private boolean stopped;
    private volatile boolean isChecked;
    private volatile @Nullable DiskVersion version;
    private CompletableFuture<Void> asked = CompletableFuture.completedFuture(null);
    private long writesWhenAsked = -1;
    private Runnable chore = () -> {};

    Instance(Peer peer, Engine engine, RocksStore store, Path tablesFolder, Links links, Meters meters)
            throws IOException {
        this.store = store;
        this.links = links;
        streamSeries = engine.streamSeries();
        isToBeReopened = engine::isToBeReopened;
        steps = new StepPublisher(
                engine.stepSeries(), engine.lastStep(), published -> tables().publish(published), meters);
        driver = new Driver(engine, store, links, steps, meters, new Tick(Tick.SCHEDULER, meters.syncs.totalNs::sum));
        tables = new SqlTables(tablesFolder, peer, engine.stepSeries(), engine.lastStep(), new EngineFeed(driver));
    }

    void start(Consumer<Throwable> onFailure) {
        driver.start(onFailure);
    }

    /** Has this run between two turns, about once a second while the store is written. */
    void afterWrites(Runnable work) {
        chore = work;
    }

    public SqlTables tables() {
        return tables;
    }

    /** As {@link WholeReads#run}, once no old row can break a new constraint. */
    public <T> CompletableFuture<T> readWhole(boolean maySeeParts, Function<Runnable, CompletableFuture<T>> read) {
        return rechecking()
                .thenCompose(isUnderWay -> isUnderWay
                        ? CompletableFuture.runAsync(() -> {}, AFTER_A_MOMENT)
                                .thenCompose(_ -> readWhole(maySeeParts, read))
                        : driver.wholeReads.run(maySeeParts, read));
    }

    public StepPublisher steps() {
        return steps;
    }

    /** See {@link Engine#streamSeries}. */
    public long streamSeries(long step) {
        return streamSeries.applyAsLong(step);
    }

    /** It may be a moment old, but it takes no turn of the engine. */
    public Status lastStatus() {
        return driver.lastStatus();
    }

    /** The question runs on the engine's thread. It is answered once all that it could see is on disk. */
    public <T> CompletableFuture<T> read(Function<Engine, T> question) {
        return driver.read(question);
    }

    CompletableFuture<Outcome> submit(@Nullable String id, List<Edit> edits) {
        return driver.submit(id, edits);
    }

    /** Done once the choice is on disk. */
    public CompletableFuture<Status> setOffline(boolean offline) {
        if (offline) {
            links.shut();
        }
        driver.tell(engine -> engine.setOffline(offline), HOUSEKEEPING_PATIENCE_MS);
        return driver.read(Engine::status).whenComplete((_, _) -> alignLinks());
    }

    /** Opens the links or shuts them, by what the engine last said. */
    void alignLinks() {
        synchronized (links) {
            if (stopped) {
                return;
            }
            if (lastStatus().offline()) {
                links.shut();
            } else {
                links.open(driver);
            }
        }
    }

    /** To be called once a second. */
    void watch() {
        driver.watch(store.writeCount());
    }

    /** The latest version that is known to be on disk, after waiting so long for a newer one. Asking costs a sync. */
    Optional<DiskVersion> version(long patienceMs) {
        long writes = store.writeCount();
        if (asked.isDone() && writes != writesWhenAsked) {
            writesWhenAsked = writes;
            asked = driver.read(
                            _ -> {
                                chore.run();
                                return DiskState.versionOf(store);
                            },
                            patienceMs > 0 ? 0 : VERSION_PATIENCE_MS)
                    .thenAccept(synced -> version = synced);
        }
        asked.exceptionally(_ -> null)
                .completeOnTimeout(null, patienceMs, MILLISECONDS)
                .join();
        return Optional.ofNullable(version);
    }

    /** Whether it shows the rows from before an upgrade, and the next instance would show those after it. */
    public boolean isToBeReopened() {
        return isToBeReopened.getAsBoolean();
    }

    /** See {@link Rechecking}. */
    public boolean isRechecking() {
        return rechecking().join();
    }

    private CompletableFuture<Boolean> rechecking() {
        return isChecked || !lastStatus().changing()
                ? CompletableFuture.completedFuture(false)
                : driver.read(_ -> Rechecking.isUnderWay(store))
                        .thenApply(isUnderWay -> {
                            isChecked = !isUnderWay;
                            return isUnderWay;
                        })
                        .exceptionally(_ -> false);
    }

    boolean isStuck() {
        return driver.isStuck();
    }

    /** Lets the engine drop the steps that neither the tables nor a client may still ask for. */
    void forgetOldSteps() {
        long upTo = Math.min(steps.lastExpired(), tables.durableStep());
        if (upTo > lastForgotten) {
            lastForgotten = upTo;
            driver.tell(engine -> engine.forgetSteps(upTo), HOUSEKEEPING_PATIENCE_MS);
        }
    }

    /** Tells the engine of a new roster or revocation. */
    void noteKeys(Keyring keyring) {
        long revocations = keyring.revocations();
        List<Long> keys = List.of(revocations, Roster.numberOf(keyring.roster()));
        if (!keys.equals(keysNoted)) {
            keysNoted = keys;
            driver.tell(engine -> engine.noteKeys(revocations, keyring::keyOf), 0);
        }
    }

    /** See {@link RocksStore#copyTo}. */
    synchronized void copyStore(Path folder) {
        synchronized (links) {
            if (stopped) {
                throw new UnavailableException("store_failed", "the store is closed");
            }
        }
        store.verify();
        store.copyTo(folder);
    }

    /** Stops the engine and closes the store. The tables still answer queries, until they are closed too. */
    void stop(UnavailableException why) throws IOException, InterruptedException {
        synchronized (links) {
            if (stopped) {
                return;
            }
            stopped = true;
            links.shut();
        }
        driver.stop(why);
        steps.end();
        synchronized (this) {
            store.close();
        }
    }
}
