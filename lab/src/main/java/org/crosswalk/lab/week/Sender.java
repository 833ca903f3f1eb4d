package org.crosswalk.lab.week;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Sends transactions without waiting for their answers. One may have to queue behind another about the same student, or
 * for a connection. That time counts, since the wait for an answer is measured from when the transaction was due.
 */
final class Sender implements AutoCloseable {
    private static final int CONNECTIONS_TO_A_PEER = 64;

    private final Peers peers;
    private final Tracker tracker;
    private final Report report;
    private final String run;
    private final List<Semaphore> connections;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<Student, CompletableFuture<Void>> latest = new HashMap<>();
    private long sent;

    Sender(Registers registers, Peers peers, Tracker tracker, Report report) {
        this.peers = peers;
        this.tracker = tracker;
        this.report = report;
        run = "run-" + registers.runs + "-";
        connections = registers.consortium.campuses().stream()
                .map(_ -> new Semaphore(CONNECTIONS_TO_A_PEER, true))
                .toList();
    }

    /** The result completes when the transaction has been answered or refused. */
    synchronized CompletableFuture<Void> send(Transaction transaction, long dueNanos, Lane lane) {
        String id = run + ++sent;
        CompletableFuture<Void> done = new CompletableFuture<>();
        Set<CompletableFuture<Void>> earlier = new HashSet<>();
        for (Student student : transaction.students) {
            CompletableFuture<Void> previous = latest.put(student, done);
            if (previous != null && previous != done && !previous.isDone()) {
                earlier.add(previous);
            }
        }
        tracker.sent(lane);
        threads.execute(() -> {
            earlier.forEach(CompletableFuture::join);
            Semaphore connection = connections.get(transaction.origin.index());
            connection.acquireUninterruptibly();
            try {
                Transaction.Answer answer = peers.commit(transaction.origin, id, transaction.edits);
                long now = System.nanoTime();
                transaction.onAnswer.accept(answer);
                tracker.answered(new Flight(transaction, answer, now, lane), transaction, now - dueNanos);
            } catch (IOException | InterruptedException problem) {
                tracker.refused(lane);
                report.fault(String.valueOf(problem.getMessage()));
            } finally {
                connection.release();
                done.complete(null);
            }
        });
        return done;
    }

    /** Waits for every answer. */
    @Override
    public void close() {
        threads.close();
    }
}
