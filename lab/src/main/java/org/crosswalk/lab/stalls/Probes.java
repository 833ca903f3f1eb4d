package org.crosswalk.lab.stalls;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.crosswalk.lab.process.Patience;

/**
 * Ten times a second, writes a memo and reads at each peer but the first, where it enters an exam that travels down the
 * chain. It keeps the longest that each of these has taken.
 */
final class Probes {
    private interface Probe {
        void run() throws IOException;
    }

    private static final List<String> KINDS = List.of("write", "read", "other origin's edit");
    private static final List<String> PEERS = Chain.PEERS.subList(1, Chain.PEERS.size());
    private static final long PAUSE_MS = 100;

    private final Chain chain;
    private final AtomicInteger lastId;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Future<?>> loops = new ArrayList<>();
    private final Map<String, Long> longestNs = new ConcurrentHashMap<>();
    private final ConcurrentNavigableMap<Long, Long> examsSentAtNs = new ConcurrentSkipListMap<>();
    private final Map<String, Long> lastExamSeen = new ConcurrentHashMap<>();
    private volatile boolean isStopping;

    /** Its ids count down from zero, below those of the large work. */
    Probes(Chain chain, AtomicInteger lastId) {
        this.chain = chain;
        this.lastId = lastId;
        repeat(() -> {
            int id = lastId.decrementAndGet();
            examsSentAtNs.put((long) id, System.nanoTime());
            chain.commit("side", List.of(chain.upsert("exam", id, 1, 5)));
        });
        for (String peer : PEERS) {
            repeat(() -> write(peer));
            repeat(() -> read(peer));
        }
    }

    /** Returns the longest times in seconds. Exams that are still on their way are waited for. */
    String stop() throws IOException, InterruptedException, ExecutionException {
        isStopping = true;
        for (Future<?> loop : loops) {
            loop.get();
        }
        threads.close();
        for (String peer : PEERS) {
            Patience.await("the last exam at " + peer, () -> read(peer) <= examsSentAtNs.firstKey());
        }
        return KINDS.stream()
                .map(kind -> PEERS.stream()
                        .map(peer -> "%.1f".formatted(longestNs.getOrDefault(kind + peer, 0L) / 1e9))
                        .collect(Collectors.joining(", ", kind + " ", "")))
                .collect(Collectors.joining("; "));
    }

    private void write(String peer) throws IOException {
        long startNs = System.nanoTime();
        chain.commit(peer, List.of(chain.upsert("memo", lastId.decrementAndGet())));
        note(0, peer, startNs);
    }

    private long read(String peer) throws IOException {
        long startNs = System.nanoTime();
        long newest = chain.number(peer, "SELECT min(id) FROM exam WHERE id < 0");
        note(1, peer, startNs);
        long before = lastExamSeen.getOrDefault(peer, 0L);
        examsSentAtNs.subMap(Math.min(newest, before), before).values().forEach(sentNs -> note(2, peer, sentNs));
        lastExamSeen.put(peer, newest);
        return newest;
    }

    private void note(int kind, String peer, long startNs) {
        longestNs.merge(KINDS.get(kind) + peer, System.nanoTime() - startNs, Math::max);
    }

    private void repeat(Probe probe) {
        loops.add(threads.submit(() -> {
            do {
                probe.run();
                Patience.sleep(PAUSE_MS);
            } while (!isStopping);
            return null;
        }));
    }
}
