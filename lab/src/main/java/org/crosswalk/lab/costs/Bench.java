package org.crosswalk.lab.costs;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import org.crosswalk.core.boundary.Identity;
import org.crosswalk.core.boundary.Ready;
import org.crosswalk.core.engine.PeerEngine;
import org.crosswalk.core.recovery.Legacy;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.core.store.Store;
import org.crosswalk.host.driver.ThreadCoroutine;
import org.crosswalk.lab.costs.Costs.Count;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.jspecify.annotations.Nullable;

/** Engines in one thread, on stores that count. All take their turns together every 10 virtual milliseconds, and frames take no time unless they {@link #lag}. */
public final class Bench {
    private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final long TICK_MS = 10;
    private static final long PATIENCE_MS = 3_600_000;
    /** Virtual time begins on 1 January 2030. */
    private static final long EPOCH_MS = 1_893_456_000_000L;

    private final byte[] networkKey;
    private final Function<String, byte[]> peerKeys;
    private final Map<String, PeerEngine> engines = new TreeMap<>();
    private final Map<String, CountingStore> stores = new HashMap<>();
    private final Map<String, Long> wakeAtMs = new TreeMap<>();
    private final Map<Long, Consumer<Outcome>> clients = new HashMap<>();
    private final Multimap<Long, Runnable> arrivals = ArrayListMultimap.create();
    private ToLongBiFunction<String, String> lagMs = (_, _) -> 0;
    private Network network;
    private Costs costs = new Costs();
    private long nowMs;
    private long ticks;
    /** For requests and connections. */
    private long lastNumber;

    public Bench(Network network, byte[] networkKey) {
        this(network, networkKey, _ -> new byte[32]);
    }

    public Bench(Network network, byte[] networkKey, Function<String, byte[]> peerKeys) {
        this.network = network;
        this.networkKey = networkKey;
        this.peerKeys = peerKeys;
        redefine(network, network.peers().keySet());
    }

    /** Those of the peers that are not retired, by name. */
    public Map<String, PeerEngine> engines() {
        return Collections.unmodifiableMap(engines);
    }

    public PeerEngine engine(String name) {
        return requireNonNull(engines.get(name), name);
    }

    public Store store(String name) {
        return stores.computeIfAbsent(name, _ -> new CountingStore(this::costs));
    }

    /** Opens these peers under a definition. */
    public void redefine(Network next, Set<String> names) {
        network = next;
        engines.keySet().retainAll(next.peers().keySet());
        wakeAtMs.keySet().retainAll(next.peers().keySet());
        for (String name : names) {
            Identity identity = new Identity(name, networkKey, peerKeys.apply(name), false, 1 + lastNumber);
            engines.put(
                    name,
                    new PeerEngine(
                            network, identity, store(name), Limits.USUAL, ThreadCoroutine::new, (_, _) -> Legacy.NONE));
            costs.add(Count.CLAIMS, engine(name).claimsSent());
            wake(name);
        }
        names.forEach(name -> setOnline(name, true));
        settle();
    }

    public void setOnline(String name, boolean isOnline) {
        for (String other : network.neighbours(name)) {
            long connection = ++lastNumber;
            connect(name, other, connection, isOnline);
            connect(other, name, connection, isOnline);
        }
    }

    /** From now on a frame takes so long from its sender to its receiver. Call it while none is under way. */
    public void lag(ToLongBiFunction<String, String> ms) {
        lagMs = ms;
    }

    public void wake(String name) {
        wakeAtMs.put(name, 0L);
    }

    public void submit(String name, @Nullable String id, List<Edit> edits, Consumer<Outcome> client) {
        clients.put(++lastNumber, client);
        engine(name).submit(lastNumber, id, edits);
        wake(name);
    }

    /** Returns whether anybody had a turn, or a frame was under way. */
    public boolean tick() {
        nowMs += TICK_MS;
        Map<String, List<Ready.Frame>> sent = new LinkedHashMap<>();
        for (String name :
                List.copyOf(Maps.filterValues(wakeAtMs, atMs -> atMs <= nowMs).keySet())) {
            sent.put(name, turn(name).frames());
        }
        sent.forEach((name, frames) -> frames.forEach(frame -> arrivals.put(
                ticks + lagMs.applyAsLong(name, frame.neighbour()) / TICK_MS, () -> deliver(name, frame))));
        boolean isAtWork = !sent.isEmpty() || !arrivals.isEmpty();
        arrivals.removeAll(ticks++).forEach(Runnable::run);
        return isAtWork;
    }

    public void settle() {
        long endMs = nowMs + PATIENCE_MS;
        while (tick()
                || !engines.values().stream().allMatch(engine -> engine.status().idle())) {
            if (nowMs > endMs) {
                throw new AssertionError("it never settled");
            }
        }
    }

    public void skip(long ms) {
        nowMs += ms;
    }

    public long nowMs() {
        return nowMs;
    }

    /** Since the last report. */
    public Costs costs() {
        return costs;
    }

    /** All counts since the last report, divided by this number. */
    public String report(double by) {
        String text = costs.per(by);
        costs = new Costs();
        return text;
    }

    public String storedBySpace(long by) {
        long[] bytes = new long[Byte.MAX_VALUE + 1];
        stores.values().forEach(store -> store.addBytesBySpace(bytes));
        return Costs.bySpace(bytes, (double) by);
    }

    /** Since it was last asked. */
    public long peersThatWroteRows() {
        return stores.values().stream().filter(CountingStore::hasWrittenRows).count();
    }

    private void connect(String name, String neighbour, long connection, boolean stays) {
        engine(name).connected(neighbour, connection);
        if (!stays) {
            engine(name).disconnected(neighbour, connection);
        }
        wake(name);
    }

    private Ready turn(String name) {
        PeerEngine engine = engine(name);
        long claims = engine.claimsSent();
        long bytes = THREAD.getCurrentThreadAllocatedBytes();
        long beganNanos = THREAD.getCurrentThreadCpuTime();
        Ready ready = engine.turn(nowMs, EPOCH_MS + nowMs);
        costs.addTurn(name, THREAD.getCurrentThreadCpuTime() - beganNanos);
        costs.add(Count.ALLOCATED_BYTES, THREAD.getCurrentThreadAllocatedBytes() - bytes);
        costs.add(Count.CLAIMS, engine.claimsSent() - claims);
        costs.add(Count.SYNCS, ready.mustSync() ? 1 : 0);
        ready.steps().forEach(step -> costs.add(Count.SHOWN_CHANGES, step.size()));
        engine.forgetSteps(engine.lastStep());
        wakeAtMs.put(name, ready.wakeAtMs());
        ready.answers()
                .forEach(answer ->
                        requireNonNull(clients.remove(answer.request())).accept(answer.outcome()));
        return ready;
    }

    private void deliver(String sender, Ready.Frame frame) {
        costs.add(Count.FRAMES, 1);
        costs.add(Count.SENT_BYTES, frame.bytes().length);
        engine(frame.neighbour()).receive(sender, frame.connection(), frame.bytes());
        wake(frame.neighbour());
    }
}
