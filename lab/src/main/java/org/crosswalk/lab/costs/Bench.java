package org.crosswalk.lab.costs;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.crosswalk.core.engine.ThirdEngine;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.engine.Identity;
import org.crosswalk.engine.Ready;
import org.crosswalk.network.Network;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.store.Store;

/** Engines in one thread, on stores that count. All take their turns together every 10 virtual milliseconds. */
public final class Bench {
    private static final com.sun.management.ThreadMXBean THREAD =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    public final Map<String, ThirdEngine> engines = new TreeMap<>();
    public long gets,
            scans,
            scanned,
            readBytes,
            puts,
            deletes,
            writtenBytes,
            turns,
            syncs,
            frames,
            frameBytes,
            changes,
            nanos,
            allocated,
            longestTurnNanos;
    private final long[] putsBySpace = new long[128];
    private final Map<String, Long> nanosByPeer = new HashMap<>();
    private final byte[] key;
    private final Function<String, byte[]> peerKeys;
    private final Map<String, Counting> storeOf = new HashMap<>();
    private Network network;
    private final List<Counting> stores = new ArrayList<>();
    private final Map<String, Long> wakeAt = new TreeMap<>();
    private final Map<Long, Consumer<Outcome>> clients = new HashMap<>();
    private long nowMs, numbers, claimsBefore;

    private final class Counting implements Store {
        final TreeMap<byte[], byte[]> all = new TreeMap<>(Arrays::compareUnsigned);
        boolean hasWrittenRows;

        public byte[] get(byte[] key) {
            byte[] value = all.get(key);
            gets++;
            readBytes += value == null ? 0 : value.length;
            return value;
        }

        public void scan(byte[] from, byte[] to, Visitor visitor) {
            scans++;
            for (Map.Entry<byte[], byte[]> entry : all.subMap(from, to).entrySet()) {
                scanned++;
                readBytes += entry.getValue().length;
                if (!visitor.visit(entry.getKey(), entry.getValue())) {
                    return;
                }
            }
        }

        public void write(List<Write> writes) {
            for (Write write : writes) {
                writtenBytes += write.key().length + (write.value() == null ? 0 : write.value().length);
                if (write.value() == null) {
                    deletes++;
                    all.remove(write.key());
                } else {
                    puts++;
                    hasWrittenRows |= write.key()[0] == org.crosswalk.core.storage.Space.ROW.code;
                    putsBySpace[write.key()[0]]++;
                    all.put(write.key(), write.value());
                }
            }
        }

        public void sync() {}
    }

    public Bench(Network network, byte[] key) {
        this(network, key, _ -> new byte[32]);
    }

    public Bench(Network network, byte[] key, Function<String, byte[]> peerKeys) {
        this.key = key;
        this.peerKeys = peerKeys;
        redefine(network, network.peers().keySet());
    }

    /** Opens these peers under a definition. */
    public void redefine(Network next, java.util.Set<String> names) {
        network = next;
        engines.forEach((name, engine) -> claimsBefore -= next.peers().containsKey(name) ? 0 : engine.claimsSent());
        engines.keySet().retainAll(next.peers().keySet());
        wakeAt.keySet().retainAll(next.peers().keySet());
        for (String name : names) {
            if (storeOf.putIfAbsent(name, new Counting()) == null) {
                stores.add(storeOf.get(name));
            }
            claimsBefore -= engines.containsKey(name) ? engines.get(name).claimsSent() : 0;
            engines.put(
                    name,
                    new ThirdEngine(
                            network,
                            new Identity(name, key, peerKeys.apply(name), false, 1 + numbers),
                            storeOf.get(name),
                            Limits.USUAL));
        }
        names.forEach(name -> setOnline(name, true));
        settle();
    }

    public void setOnline(String name, boolean isOnline) {
        for (String other : network.neighbours(name)) {
            long connection = ++numbers;
            for (String[] ends : new String[][] {{name, other}, {other, name}}) {
                engines.get(ends[0]).connected(ends[1], connection);
                if (!isOnline) {
                    engines.get(ends[0]).disconnected(ends[1], connection);
                }
                wake(ends[0]);
            }
        }
    }

    public void wake(String name) {
        wakeAt.put(name, 0L);
    }

    public void submit(String name, String id, List<Edit> edits, Consumer<Outcome> client) {
        clients.put(++numbers, client);
        engines.get(name).submit(numbers, id, edits);
        wake(name);
    }

    /** Returns whether anybody had a turn. */
    public boolean tick() {
        nowMs += 10;
        List<String> due = wakeAt.entrySet().stream()
                .filter(entry -> entry.getValue() <= nowMs)
                .map(Map.Entry::getKey)
                .toList();
        List<Runnable> deliveries = new ArrayList<>();
        for (String name : due) {
            long bytes = THREAD.getCurrentThreadAllocatedBytes();
            long began = THREAD.getCurrentThreadCpuTime();
            ThirdEngine engine = engines.get(name);
            Ready ready = engine.turn(nowMs, 1_893_456_000_000L + nowMs);
            long took = THREAD.getCurrentThreadCpuTime() - began;
            nanos += took;
            nanosByPeer.merge(name, took, Long::sum);
            longestTurnNanos = Math.max(longestTurnNanos, took);
            allocated += THREAD.getCurrentThreadAllocatedBytes() - bytes;
            turns++;
            syncs += ready.mustSync() ? 1 : 0;
            engine.forgetSteps(engine.lastStep());
            wakeAt.put(name, ready.wakeAtMs());
            ready.steps().forEach(step -> changes += step.changes().size());
            ready.answers().forEach(answer -> clients.remove(answer.request()).accept(answer.outcome()));
            for (Ready.Frame frame : ready.frames()) {
                frames++;
                frameBytes += frame.bytes().length;
                deliveries.add(() -> {
                    engines.get(frame.neighbour()).receive(name, frame.connection(), frame.bytes());
                    wake(frame.neighbour());
                });
            }
        }
        deliveries.forEach(Runnable::run);
        return !due.isEmpty();
    }

    public void settle() {
        for (long endMs = nowMs + 3_600_000;
                tick()
                        || !engines.values().stream()
                                .allMatch(engine -> engine.status().idle()); ) {
            if (nowMs > endMs) {
                throw new AssertionError("it never settled");
            }
        }
    }

    /** What is live after a collection, less the stores' entries and arrays. */
    public long heapOutsideStores() {
        System.gc();
        long[] bytes = {
            Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()
        };
        stores.forEach(store -> store.all.forEach((key, value) ->
                bytes[0] -= 40 + (key.length + 23 & ~7) + (value.length == 0 ? 0 : value.length + 23 & ~7)));
        return bytes[0];
    }

    /** Since it was last asked. */
    public long peersThatWroteRows() {
        long count = stores.stream().filter(store -> store.hasWrittenRows).count();
        stores.forEach(store -> store.hasWrittenRows = false);
        return count;
    }

    public void skip(long ms) {
        nowMs += ms;
    }

    public long nowMs() {
        return nowMs;
    }

    /** All counts since the last report, divided by this number. */
    public String report(double by) {
        long claims =
                engines.values().stream().mapToLong(ThirdEngine::claimsSent).sum() - claimsBefore;
        String text =
                "%.1f us, %.1f kB alloc, %.2f gets, %.2f scans (%.2f keys), %.0f B read, %.2f puts, %.2f deletes, %.0f B written, %.2f claims, %.0f B sent, %.2f frames, %.2f turns, %.2f syncs; longest turn %d ms"
                        .formatted(
                                nanos / by / 1e3,
                                allocated / by / 1e3,
                                gets / by,
                                scans / by,
                                scanned / by,
                                readBytes / by,
                                puts / by,
                                deletes / by,
                                writtenBytes / by,
                                claims / by,
                                frameBytes / by,
                                frames / by,
                                turns / by,
                                syncs / by,
                                longestTurnNanos / 1_000_000);
        claimsBefore += claims;
        gets = scans = scanned = readBytes = puts = deletes =
                writtenBytes = turns = syncs = frames = frameBytes = changes = nanos = allocated = longestTurnNanos = 0;
        Arrays.fill(putsBySpace, 0);
        nanosByPeer.clear();
        return text;
    }

    public List<String> busiest(int count) {
        return nanosByPeer.entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(count)
                .map(each -> each.getKey() + " " + each.getValue() / 1_000_000)
                .toList();
    }

    public String putsBySpace(double by) {
        return bySpace(putsBySpace, by);
    }

    public String storedBySpace(double by) {
        long[] bytes = new long[128];
        stores.forEach(store -> store.all.forEach((key, value) -> bytes[key[0]] += key.length + value.length));
        return bySpace(bytes, by);
    }

    private static String bySpace(long[] counts, double by) {
        StringBuilder text =
                new StringBuilder("%.2f =".formatted(Arrays.stream(counts).sum() / by));
        for (org.crosswalk.core.storage.Space space : org.crosswalk.core.storage.Space.values()) {
            text.append(counts[space.code] / by < 0.005 ? "" : " %s %.2f".formatted(space, counts[space.code] / by));
        }
        return text.toString();
    }
}
