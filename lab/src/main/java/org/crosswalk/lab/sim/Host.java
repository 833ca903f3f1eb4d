package org.crosswalk.lab.sim;

import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.boundary.Identity;
import org.crosswalk.core.boundary.Ready;
import org.crosswalk.core.engine.PeerEngine;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.store.Store;
import org.crosswalk.host.driver.ThreadCoroutine;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Tau;
import org.crosswalk.upgrade.Conversion;
import org.crosswalk.upgrade.Engines;
import org.crosswalk.upgrade.picture.Picture;
import org.jspecify.annotations.Nullable;

/** One peer's machine: its disk, its clock, its credentials, and the process that runs on it, if any. */
public final class Host {
    /** Virtual time begins on 1 January 2030. */
    public static final long EPOCH_MS = 1_893_456_000_000L;

    private final Definitions definitions;
    private final String name;
    private final byte[] networkKey;
    private final byte[] peerKey = new byte[32];
    private final Schedule schedule;
    private final Timing timing;
    private final Map<String, Link> links = new TreeMap<>();
    private Network network;
    private Reader reader;
    private MemoryStore disk = new MemoryStore();
    private @Nullable Run run;
    private boolean hasRun;
    private Set<String> released = Set.of();
    private boolean isRetired;
    private boolean offline;
    private long skewMs;
    private long lagMs;

    Host(
            Definitions definitions,
            Network network,
            String name,
            byte[] networkKey,
            Schedule schedule,
            Timing timing,
            Observer observer) {
        this.definitions = definitions;
        this.network = network;
        this.name = name;
        this.networkKey = networkKey;
        this.schedule = schedule;
        this.timing = timing;
        this.reader = new Reader(network.peer(name), observer);
        schedule.random().nextBytes(peerKey);
    }

    public String name() {
        return name;
    }

    public Set<String> neighbours() {
        return network.neighbours(name);
    }

    public Network network() {
        return network;
    }

    boolean hasLink(String neighbour) {
        return links.containsKey(neighbour);
    }

    void retire() {
        isRetired = true;
        stop(false);
    }

    public boolean isRetired() {
        return isRetired;
    }

    public boolean isUp() {
        return run != null;
    }

    public boolean isPaused() {
        return run != null && run.paused();
    }

    public byte[] peerKey() {
        return peerKey.clone();
    }

    /** For judges of the core's insides. */
    public PeerEngine core() {
        return (PeerEngine) engine();
    }

    /** For reading its status, holds and explanations. The peer must be up. */
    public Engine engine() {
        return running().engine();
    }

    /** What its readers see: the sum of the steps that it has published. */
    public Tables tables() {
        return reader.tables();
    }

    /** What its engine has now, with the steps that are not yet published. */
    public Tables read() {
        return Tables.readFrom(engine(), network.peer(name));
    }

    public MemoryStore disk() {
        return disk;
    }

    /** Does nothing if the peer is up. */
    public void start() {
        if (run != null || isRetired) {
            return;
        }
        // Opening a store makes what it finds durable.
        disk.sync();
        Identity identity = new Identity(
                name,
                networkKey,
                peerKey,
                OptionalInt.empty(),
                hasRun,
                released,
                schedule.random().nextLong());
        Engine engine;
        try {
            if (Picture.hasServed(disk)) {
                Picture.drop(disk);
            }
            engine = Engines.open(network, identity, disk, timing.limits(), ThreadCoroutine::new);
        } catch (MemoryStore.Full _) {
            failed();
            return;
        }
        disk.sync();
        hasRun = true;
        offline = engine.status().offline();
        run = new Run(this, engine, schedule, timing);
        run.input(_ -> {});
        reader.opened(engine);
        links.values().forEach(Link::dialSoon);
    }

    /** As {@code kill -9}: every write stays, and the neighbours see their connections close. */
    public void kill() {
        stop(true);
    }

    /** Some unsynced writes are lost, and the neighbours hear nothing. */
    public void cutPower() {
        disk.cutPower(schedule.random());
        stop(false);
    }

    /** Stops the peer and gives it an empty disk. */
    public void wipe() {
        restore(new MemoryStore());
    }

    /** Stops the peer and gives it a disk like this one, which {@code disk().copy()} gave earlier. */
    public void restore(MemoryStore backup) {
        stop(false);
        disk = backup.copy();
        reader.diskReplaced();
    }

    /** Stops the peer and gives it another definition, with no neighbours but some of those that the cluster began with. */
    public void redefine(Network other) {
        network = definitions.inForce(other);
        stop(true);
        reader.redefined(other.peer(name));
    }

    /** Stops the peer, and gives it a disk that is converted from this old one. */
    public void upgrade(Store old) {
        MemoryStore converted = new MemoryStore();
        Conversion.convert(old, new Plan(network.stored(), name, networkKey, peerKey), converted);
        restore(converted);
    }

    /** From its next start on, a recovery does not wait for these former neighbours. */
    public void release(String... formers) {
        released = Set.of(formers);
    }

    /** As {@code SIGSTOP}: inputs wait, and its clocks run on. */
    public void pause() {
        running().pause();
        links.values().forEach(Link::wentSilent);
    }

    public void resume() {
        running().resume();
        links.values().forEach(Link::dialSoon);
    }

    /** Makes each of its turns reach its neighbours and readers this much later, as an overloaded machine does. */
    public void lag(long lagMs) {
        this.lagMs = lagMs;
    }

    long lagMs() {
        return lagMs;
    }

    /** It is durable only after a turn and a sync, so let some time pass before relying on that. */
    public void setOffline(boolean offline) {
        this.offline = offline;
        running().input(engine -> engine.setOffline(offline));
        for (Link link : links.values()) {
            if (offline) {
                link.hangUp(this, true);
            } else {
                link.dialSoon();
            }
        }
    }

    /** Sets how far its time of day is ahead of the truth. */
    public void skewClock(long aheadMs) {
        skewMs = aheadMs;
    }

    Run running() {
        return Objects.requireNonNull(run, () -> name + " is not running");
    }

    Reader reader() {
        return reader;
    }

    long wallMs() {
        return EPOCH_MS + schedule.nowMs() + skewMs;
    }

    boolean hasRun() {
        return hasRun;
    }

    /** What {@code apply} learns if it asks. */
    long clock() {
        return isUp() ? Math.max(engine().clock(), Tau.clockAt(wallMs())) : Tau.clockAt(wallMs() - skewMs);
    }

    boolean answersCallsOf(Host other) {
        return isUp() && !isPaused() && !offline && network.neighbours(name).contains(other.name);
    }

    void attach(String neighbour, Link link) {
        links.put(neighbour, link);
    }

    Link link(String neighbour) {
        return Objects.requireNonNull(links.get(neighbour), () -> name + " has no link to " + neighbour);
    }

    boolean linksAtRest() {
        return links.values().stream().allMatch(Link::atRest);
    }

    void send(Ready.Frame frame) {
        link(frame.neighbour()).send(this, frame.connection(), frame.bytes());
    }

    /** The disk refused a write, so the engine is opened anew. */
    void failed() {
        stop(true);
        schedule.at(schedule.within(1_000), this::start);
    }

    private void stop(boolean closesConnections) {
        Run ending = run;
        if (ending != null) {
            run = null;
            ending.end();
            links.values().forEach(link -> link.hangUp(this, closesConnections));
        }
    }
}
