package org.crosswalk.host.driver;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.boundary.Identity;
import org.crosswalk.core.lineage.DiskState;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.core.store.Batch;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.host.link.Links;
import org.crosswalk.host.rocks.DataFolder;
import org.crosswalk.host.rocks.RocksStore;
import org.crosswalk.host.rocks.StoreException;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Network;
import org.crosswalk.upgrade.Engines;
import org.jspecify.annotations.Nullable;

/** Keeps a peer's {@link Instance} running: when one fails, it opens another as soon as the disk lets it. */
public final class Keeper {
    private static final Logger LOG = Logger.getLogger("store");

    /** A laptop dials within three seconds. */
    private static final long FIRST_GREETING_MS = 4_000;

    private static final Duration LOOK_EVERY = Duration.ofMillis(20);
    private static final long VERSION_PATIENCE_MS = 1_000;

    private final Network network;
    private final String name;
    private final Credentials credentials;
    private final Keyring keyring;
    private final Set<String> released;
    private final DataFolder data;
    private final Links links;
    private final LastVersion lastVersion;
    private final RecentRequests recentRequests;
    private final RemovedPeople removedPeople;
    private final Meters meters = new Meters();
    private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    private volatile Instance instance;
    private volatile Network latest;
    private volatile @Nullable UnavailableException failure;
    private volatile boolean diskFull;
    private volatile Predicate<String> wasCommittedBeforeRestore = _ -> false;
    private boolean isDamaged;
    private volatile boolean mayHaveRunElsewhere;

    /** Closes the tables of the instance before, which answer queries for as long as the next engine takes to open. */
    public interface Handover {
        void closeTables() throws InterruptedException;
    }

    /** Returns once the first turn is on disk. Someone then has to call {@link #watch} again and again. */
    public Keeper(
            Network network,
            String name,
            Credentials credentials,
            Keyring keyring,
            Set<String> released,
            DataFolder data,
            Links links,
            Handover handover)
            throws IOException, InterruptedException {
        this.network = network;
        this.latest = network;
        this.name = name;
        this.credentials = credentials;
        this.keyring = keyring;
        this.released = released;
        this.data = data;
        this.links = links;
        lastVersion = new LastVersion(credentials);
        recentRequests = new RecentRequests(credentials.folder(), credentials.peerKey(), RecentRequests.USUAL_COUNT);
        removedPeople = new RemovedPeople(credentials);
        this.instance = open(data.openStore(), handover);
    }

    /** See {@link Engine#knowOf}. */
    public void knowOf(Network later) {
        latest = later;
        var _ = instance.read(engine -> {
            engine.knowOf(later);
            return true;
        });
    }

    public Instance instance() {
        return instance;
    }

    /** Whether its store has not simply gone on from where it was last run with this network folder. */
    public boolean mayHaveRunElsewhere() {
        return mayHaveRunElsewhere;
    }

    public Meters meters() {
        return meters;
    }

    public DataFolder data() {
        return data;
    }

    /** Why the engine is stopped, or null if it runs. */
    public @Nullable UnavailableException failure() {
        return failure;
    }

    /** Why edits are not taken, or null if they are. */
    public @Nullable UnavailableException problem() {
        return diskFull ? noRoom() : failure == null && instance.isStuck() ? stuck() : failure;
    }

    public CompletableFuture<Outcome> submit(@Nullable String id, List<Edit> edits) {
        if (diskFull) {
            // Repeating a first answer takes no room.
            return firstAnswerOr(noRoom(), id, edits);
        } else if (id == null) {
            return instance.submit(null, edits);
        } else if (wasCommittedBeforeRestore.test(id)) {
            return firstAnswerOr(notBackYet(), id, edits);
        }
        return instance.submit(id, edits).thenApply(outcome -> {
            if (outcome instanceof Outcome.Committed) {
                recentRequests.note(id);
            }
            return outcome;
        });
    }

    private CompletableFuture<Outcome> firstAnswerOr(
            UnavailableException refusal, @Nullable String id, List<Edit> edits) {
        return instance.read(engine -> engine.answerTo(id, edits))
                .exceptionally(_ -> Optional.empty())
                .thenCompose(first -> first.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> CompletableFuture.failedFuture(refusal)));
    }

    /** Checks the running store, and copies it into a new folder on the same disk. */
    public void copyStore(Path folder) {
        try {
            instance.copyStore(folder);
        } catch (StoreException e) {
            if (e.isDamage()) {
                failures.add(e);
            }
            throw new UnavailableException("store_failed", String.valueOf(e.getMessage()));
        }
    }

    /** Waits up to a second for a failure, and then does what is due. */
    public void watch() throws IOException, InterruptedException {
        Throwable problem = failures.poll(1, SECONDS);

        measureRoom();
        if (problem instanceof StartedOverException over) {
            // The end of a recovery begins a new series of steps too.
            if (over.isRecovering) {
                mayHaveRunElsewhere = true;
                LOG.warning(problem.getMessage());
            }
            instance.stop(new UnavailableException("recovering", name + " is recovering its data"));
            failures.clear();
            reopen();
        } else if (problem != null) {
            meters.failures.increment();
            instance.stop(report(problem));
            failures.clear();
        } else if (failure == null) {
            instance.watch();
            instance.forgetOldSteps();
            instance.noteKeys(keyring);
            instance.version(0).ifPresent(lastVersion::note);
            removedPeople.log(instance);
        } else if (!diskFull && !isDamaged) {
            reopen();
        }
    }

    private void measureRoom() {
        boolean wasFull = diskFull;
        try {
            diskFull = data.isNearlyFull();
        } catch (IOException _) {
            // The folder is out of reach, which the next write or opening reports.
            diskFull = false;
        }
        if (diskFull != wasFull) {
            LOG.warning(diskFull ? "the disk is full, so edits are refused" : "the disk has room again");
        }
    }

    /** Its tables stay open. */
    public void stop() throws IOException, InterruptedException {
        instance.version(VERSION_PATIENCE_MS).ifPresent(lastVersion::note);
        instance.stop(new UnavailableException("stopping", "the peer is stopping"));
    }

    private static UnavailableException noRoom() {
        return new UnavailableException(
                UnavailableException.DISK_FULL, "the peer's disk is full; it takes edits again when there is room");
    }

    private UnavailableException notBackYet() {
        return new UnavailableException(
                "recovering",
                "this request was committed after the backup that " + name
                        + " runs on; it gets its answer once a neighbour has given it back");
    }

    private static UnavailableException stuck() {
        return new UnavailableException(
                "engine_stuck", "the engine has written nothing for a minute of one turn; edits wait until that ends");
    }

    private void reopen() throws InterruptedException {
        try {
            RocksStore store = data.openStore();
            instance.tables().close();
            instance = open(store, () -> {});
            failure = null;
            LOG.info("the store is open again");
        } catch (IOException | RuntimeException e) {
            report(e);
        }
    }

    private UnavailableException report(Throwable problem) {
        isDamaged |= problem instanceof StoreException ofStore && ofStore.isDamage();
        boolean ofTheDisk = problem instanceof StoreException || problem instanceof IOException;
        String message = ofTheDisk ? String.valueOf(problem.getMessage()) : "the engine failed: " + problem;
        UnavailableException before = failure;
        if (before == null || !message.equals(before.getMessage())) {
            LOG.log(Level.SEVERE, message, ofTheDisk ? null : problem);
        }
        UnavailableException now = new UnavailableException(ofTheDisk ? "store_failed" : "engine_failed", message);
        failure = now;
        return now;
    }

    /** Takes over the store, and closes it if it cannot be used. */
    private Instance open(RocksStore store, Handover handover) throws IOException, InterruptedException {
        Instance opened;
        boolean isRestored;
        try {
            Upgrade.endIfDue(store, network.stored().peer(name), data);
            if (DiskState.isBlank(store)) {
                credentials.requireWholeKeys();
            } else {
                credentials.noteKeysAsWhole();
            }
            mayHaveRunElsewhere |= !lastVersion.isOfLastRun(store);
            lastVersion.check(store);
            isRestored = DiskState.isRestored(new Batch(store));
            // Without a neighbour, what the backup lacks is lost, and has to be sent again.
            wasCommittedBeforeRestore =
                    isRestored && !network.neighbours(name).isEmpty() ? recentRequests.noted() : _ -> false;
            Identity identity = new Identity(
                    name,
                    credentials.networkKey(),
                    credentials.peerKey(),
                    credentials.idRange(),
                    credentials.hasRunBefore(),
                    released,
                    new SecureRandom().nextLong());
            Engine engine = Engines.open(network, identity, store, Limits.USUAL, ThreadCoroutine::new);
            engine.knowOf(latest);
            removedPeople.enforce(engine);
            handover.closeTables();
            UpgradeList list = Upgrade.listIn(data);
            UpgradeList ofRecoveries =
                    new UpgradeList(data.changedByRecovery(), "the recovery of a neighbour whose rows were kept");
            Upgrade.compareIfDue(store, engine, network.peer(name), data, list);
            opened = new Instance(network.peer(name), engine, store, data.tables(), links, meters);
            opened.afterWrites(() -> Upgrade.listSome(store, network.stored().peer(name), list, ofRecoveries));
        } catch (IOException | InterruptedException | RuntimeException e) {
            store.close();
            throw e;
        }
        try {
            opened.noteKeys(keyring);
            takeFirstTurn(opened);
        } catch (IOException e) {
            opened.stop(report(e));
            opened.tables().close();
            failures.clear();
            throw e;
        }
        opened.version(VERSION_PATIENCE_MS).ifPresent(lastVersion::note);
        opened.alignLinks();
        if (isRestored) {
            awaitFirstGreeting(opened);
        }
        return opened;
    }

    /** An old copy has old rows, and takes a repeated request for a new one. So it answers as that only if no neighbour is there. */
    private static void awaitFirstGreeting(Instance restored) {
        for (long endMs = Clock.nowMs() + FIRST_GREETING_MS; Clock.nowMs() < endMs; sleepUninterruptibly(LOOK_EVERY)) {
            Status status = restored.lastStatus();
            if (status.offline() || status.links().isEmpty() || status.state().equals("recovering")) {
                return;
            }
        }
    }

    private void takeFirstTurn(Instance opened) throws IOException {
        CompletableFuture<?> firstTurn = opened.read(Engine::status);
        opened.start(problem -> {
            failures.add(problem);
            firstTurn.completeExceptionally(problem);
        });
        try {
            firstTurn.join();
        } catch (CompletionException e) {
            throw new IOException(report(Objects.requireNonNull(e.getCause())).getMessage(), e);
        }
        // Neither a client nor a neighbour has heard from this peer yet, so a crash before this loses nothing.
        if (!credentials.hasRunBefore()) {
            credentials.markAsRun();
        }
    }
}
