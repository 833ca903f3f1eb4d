package org.crosswalk.host.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.jspecify.annotations.Nullable;

/**
 * The status of all the peers of a network, asked at once.
 *
 * @param busy those that answer, but whose engine was too busy to give its status in time
 * @param silent those that do not answer
 * @param problems why a peer takes no edits, or could not be asked
 */
public record StatusSurvey(
        SortedMap<String, Status> statuses,
        SortedSet<String> busy,
        SortedSet<String> silent,
        SortedMap<String, String> problems) {
    private static final Duration CALL_LIMIT = Duration.ofSeconds(3);

    /** Something to do for one peer. */
    public interface Task<T> {
        T run(String peer) throws InterruptedException;
    }

    private record Reading(boolean answers, @Nullable Status status, String problem) {}

    public static StatusSurvey of(Path networkFolder, Network network) throws InterruptedException {
        StatusSurvey sweep = new StatusSurvey(new TreeMap<>(), new TreeSet<>(), new TreeSet<>(), new TreeMap<>());
        each(network.peers().keySet(), name -> read(networkFolder, network.peer(name)))
                .forEach((name, reading) -> {
                    if (reading.status() != null) {
                        sweep.statuses.put(name, reading.status());
                    } else {
                        (reading.answers() ? sweep.busy : sweep.silent).add(name);
                    }
                    if (!reading.problem().isEmpty()) {
                        sweep.problems.put(name, reading.problem());
                    }
                });
        return sweep;
    }

    /** Runs the task for all these peers at once. */
    public static <T> SortedMap<String, T> each(Collection<String> peers, Task<T> task) throws InterruptedException {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            SortedMap<String, Future<T>> tasks = new TreeMap<>();
            peers.forEach(peer -> tasks.computeIfAbsent(peer, _ -> threads.submit(() -> task.run(peer))));
            SortedMap<String, T> results = new TreeMap<>();
            for (var started : tasks.entrySet()) {
                results.put(started.getKey(), started.getValue().get());
            }
            return results;
        } catch (ExecutionException e) {
            throw new IllegalStateException(e.getCause());
        }
    }

    private static Reading read(Path networkFolder, Peer peer) {
        boolean answers = false;
        try {
            PeerClient client = PeerClient.of(networkFolder, peer).withTimeout(CALL_LIMIT);
            String problem = client.problem();
            answers = true;
            return new Reading(true, client.status(), problem);
        } catch (IOException e) {
            return new Reading(answers, null, answers ? "" : Objects.requireNonNullElse(e.getMessage(), e.toString()));
        }
    }
}
