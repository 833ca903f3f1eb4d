package org.crosswalk.lab.simulation.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.model.api.Status;

/** Promises 4 and 5: after the last edit and the last fault, work ends soon, queues drain, and only heartbeats flow. */
final class TrafficEnds implements Checker {
    /** A chase may go a hundred hops, there and back, on links that take a quarter of a second. */
    private static final long MOST_WORK_MS = 120_000;

    private static final int MOST_BYTES = 2_000_000;
    private static final long LAST_MS = 5_000;
    private static final int MOST_HEARTBEATS = 25;

    private final Scene scene;
    private final Map<String, List<Long>> sentAtMs = new TreeMap<>();
    private long bytes;

    TrafficEnds(Scene scene) {
        this.scene = scene;
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        sentAtMs.computeIfAbsent(from + " to " + to, _ -> new ArrayList<>())
                .add(scene.cluster().nowMs());
        bytes += frame.length;
        if (bytes > MOST_BYTES) {
            throw new Violation(this, "more than " + MOST_BYTES + " bytes have been sent");
        }
    }

    @Override
    public void settled(long workMs) {
        if (workMs > MOST_WORK_MS) {
            throw new Violation(this, "work went on for " + workMs + " ms after the last fault");
        }
        sentAtMs.forEach((link, times) -> {
            long recent = times.stream()
                    .filter(atMs -> atMs > scene.cluster().nowMs() - LAST_MS)
                    .count();
            if (recent > MOST_HEARTBEATS) {
                throw new Violation(
                        this, "%d frames went from %s in the last %d quiet ms".formatted(recent, link, LAST_MS));
            }
        });
        sentAtMs.clear();
        for (Host host : scene.cluster().hosts()) {
            Status status = host.engine().status();
            if (status.links().stream().anyMatch(link -> link.backlog() > 0 || !link.connected())) {
                throw new Violation(this, "a link has not drained: " + status);
            }
        }
    }
}
