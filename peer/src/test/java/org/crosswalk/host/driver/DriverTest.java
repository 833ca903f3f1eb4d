package org.crosswalk.host.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.boundary.Identity;
import org.crosswalk.core.engine.PeerEngine;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.host.link.Links;
import org.crosswalk.host.link.Sockets;
import org.crosswalk.host.process.NativeLibraries;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.host.rocks.RocksStore;
import org.crosswalk.host.rocks.Syncs;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real engine, on a disk that syncs only when the test lets it. */
@Timeout(60)
class DriverTest {
    private final Sockets sockets = new Sockets();
    private final Semaphore syncs = new Semaphore(1);
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final Meters meters = new Meters();
    private volatile boolean isDiskBroken;
    private volatile boolean isBusy;
    private Network network;
    private RocksStore store;
    private StepPublisher steps;
    private Driver driver;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        NativeLibraries.load();
        network = new TestNetwork(folder).campus("north").read();
        new Issuer(folder, network).ensure(List.of("north"));
        store = RocksStore.open(folder.resolve("store"));
        Syncs disk = () -> {
            syncs.acquireUninterruptibly();
            if (isDiskBroken) {
                throw new IllegalStateException("the disk is broken");
            }
            store.sync();
        };
        Engine engine = new PeerEngine(
                network, new Identity("north", new byte[32], new byte[32], false, 1), store, Limits.USUAL);
        Links links = Links.start(network, "north", new Keyring(Credentials.of(folder, "north")), sockets);
        steps = new StepPublisher(engine.stepSeries(), engine.lastStep(), _ -> {}, meters);
        driver = new Driver(engine, disk, links, steps, meters, new Tick(Tick.SCHEDULER, () -> 0) {
            @Override
            boolean overlapsSyncs(boolean isMoreComing) {
                return isBusy;
            }
        });
        CompletableFuture<?> firstTurn = driver.read(Engine::status);
        driver.start(failure::complete);
        firstTurn.get();
    }

    @AfterEach
    void stop() throws InterruptedException, IOException {
        syncs.release(100);
        driver.stop(new UnavailableException("stopping", "the test is over"));
        sockets.close();
        store.close();
    }

    @Test
    void nothingLeavesBeforeItsSyncAndWhatCameMeanwhileSharesTheNext() throws Exception {
        CompletableFuture<Outcome> first = insert(1);
        await("the sync has begun", syncs::hasQueuedThreads);
        List<CompletableFuture<?>> later = List.of(insert(2), insert(3), driver.read(Engine::lastStep));
        assertThat(sockets.loop().submit(() -> "served").get()).isEqualTo("served");
        assertThat(first).isNotDone();
        assertThat(steps.last()).isZero();

        syncs.release();
        assertThat(first.get()).isInstanceOf(Outcome.Committed.class);
        assertThat(steps.last()).isEqualTo(1);
        await("the next sync has begun", syncs::hasQueuedThreads);
        assertThat(later).noneMatch(CompletableFuture::isDone);

        syncs.release();
        CompletableFuture.allOf(later.toArray(CompletableFuture[]::new)).get();
        assertThat(later.getLast().get()).isEqualTo(steps.last());
    }

    @Test
    void aBusyPeerTakesTurnsDuringASyncAndLetsEachOutAfterItsOwn() throws Exception {
        isBusy = true;
        CompletableFuture<Outcome> first = inATurnOfItsOwn(1);
        await("the sync has begun", syncs::hasQueuedThreads);
        CompletableFuture<Outcome> second = inATurnOfItsOwn(2);
        isBusy = false;
        CompletableFuture<Outcome> third = inATurnOfItsOwn(3);
        assertThat(List.of(first, second, third)).noneMatch(CompletableFuture::isDone);
        assertThat(steps.last()).isZero();

        syncs.release();
        assertThat(first.get()).isInstanceOf(Outcome.Committed.class);
        await("the next sync has begun", syncs::hasQueuedThreads);
        assertThat(List.of(second, third)).noneMatch(CompletableFuture::isDone);
        assertThat(steps.last()).isEqualTo(1);

        syncs.release(2);
        assertThat(third.get()).isInstanceOf(Outcome.Committed.class);
        assertThat(second).isCompleted();
        assertThat(steps.last()).isEqualTo(3);
    }

    @Test
    void aSyncedTurnDoesNotWaitForTheEndOfTheNext() throws Exception {
        isBusy = true;
        CompletableFuture<Outcome> commit = inATurnOfItsOwn(1);
        await("the sync has begun", syncs::hasQueuedThreads);
        CompletableFuture<Outcome> seenInTheNextTurn = driver.read(_ -> {
            syncs.release(2);
            return commit.join();
        });
        assertThat(seenInTheNextTurn.get()).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aFailedSyncTakesTheTurnsBehindItAlong() throws Exception {
        isBusy = true;
        CompletableFuture<Outcome> first = inATurnOfItsOwn(1);
        await("the sync has begun", syncs::hasQueuedThreads);
        CompletableFuture<Outcome> second = inATurnOfItsOwn(2);
        isDiskBroken = true;
        syncs.release();
        assertThat(failure.get()).hasMessage("the disk is broken");
        isDiskBroken = false;
        syncs.release(100);
        Thread.sleep(200);

        driver.stop(new UnavailableException("store_failed", "the store failed"));
        for (CompletableFuture<Outcome> commit : List.of(first, second)) {
            assertThat(commit.exceptionNow()).hasMessageContaining("may or may not be committed");
        }
        assertThat(steps.last()).isZero();
    }

    @Test
    void aSyncThatHangsBesideTheTurnsIsStuckAndSoonStopsThem() throws Exception {
        isBusy = true;
        List<CompletableFuture<Outcome>> commits = new ArrayList<>(List.of(inATurnOfItsOwn(0)));
        await("the sync has begun", syncs::hasQueuedThreads);
        sockets.loop().submit(() -> {}).get();
        await("it is stuck", () -> {
            watchInVain();
            return driver.isStuck();
        });

        long turnsBefore = meters.turns.count.sum();
        for (int id = 1; id < 2 * Releases.MOST_TURNS; id++) {
            commits.add(insert(id));
            Thread.sleep(10);
        }
        assertThat(meters.turns.count.sum() - turnsBefore).isLessThanOrEqualTo(Releases.MOST_TURNS);

        syncs.release(100);
        CompletableFuture.allOf(commits.toArray(CompletableFuture[]::new)).get();
        driver.watch(0);
        assertThat(driver.isStuck()).isFalse();
    }

    @Test
    void aDriverThatHasStoppedIsNotStuck() {
        driver.stop(new UnavailableException("stopping", "the definition changes"));
        watchInVain();
        assertThat(driver.isStuck()).isFalse();
    }

    private CompletableFuture<Outcome> inATurnOfItsOwn(int id) throws Exception {
        long turns = meters.turns.count.sum();
        CompletableFuture<Outcome> outcome = insert(id);
        await("its turn has run", () -> meters.turns.count.sum() > turns);
        return outcome;
    }

    @Test
    void aReasonDoesNotCountAmongTheEdits() {
        Table table = network.peer("north").tables().get("student");
        List<Edit> edits = new ArrayList<>(
                Collections.nCopies(Requests.MAX_OPEN_EDITS, new Edit.Expect(table, List.of(new Value.Int(1)), null)));
        edits.add(new Edit.Reason("a new term"));
        assertThat(driver.submit(null, edits)).isNotCompletedExceptionally();
    }

    @Test
    void afterAFailedSyncNothingIsAcknowledgedAndNoTurnIsTaken() throws Exception {
        isDiskBroken = true;
        syncs.release(100);
        CompletableFuture<Outcome> first = insert(1);
        assertThat(failure.get()).hasMessage("the disk is broken");
        isDiskBroken = false;
        long turns = meters.turns.count.sum();
        CompletableFuture<Outcome> second = insert(2);
        Thread.sleep(200);
        assertThat(meters.turns.count.sum()).isEqualTo(turns);

        driver.stop(new UnavailableException("store_failed", "the store failed"));
        for (CompletableFuture<Outcome> commit : List.of(first, second)) {
            assertThat(commit.exceptionNow()).hasMessageContaining("may or may not be committed");
        }
        assertThat(steps.last()).isZero();
    }

    @Test
    void aTurnThatGetsNowhereIsStuckUntilItEnds() throws Exception {
        CompletableFuture<Outcome> commit = insert(1);
        await("the sync has begun", syncs::hasQueuedThreads);
        for (int writes = 0; writes < 2 * Watchdog.PATIENT_LOOKS; writes++) {
            driver.watch(writes);
        }
        assertThat(driver.isStuck()).as("a long turn that writes is stuck").isFalse();
        watchInVain();
        assertThat(driver.isStuck()).isTrue();

        syncs.release();
        commit.get();
        watchInVain();
        assertThat(driver.isStuck()).as("an idle engine is stuck").isFalse();
    }

    private void watchInVain() {
        for (int look = 0; look <= Watchdog.PATIENT_LOOKS; look++) {
            driver.watch(0);
        }
    }

    private CompletableFuture<Outcome> insert(int id) {
        Map<Integer, Value> cells = Map.of(0, new Value.Int(id), 1, new Value.Text("student " + id));
        return driver.submit(
                null, List.of(new Edit.Insert(network.peer("north").tables().get("student"), cells)));
    }
}
