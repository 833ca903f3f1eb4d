package org.crosswalk.lab.week;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Sends transactions without waiting for their answers. One may have to queue behind another about the same student or programme, or
 * for a connection. That time counts, since the wait for an answer is measured from when the transaction was due.
 */
final class Sender {
    private final Peers peers;
    private final Tracker tracker;
    private final Report report;
    private final boolean insists;
    private final String run;
    private final Map<Object, CompletableFuture<Void>> latest = new HashMap<>();
    private final Map<String, CompletableFuture<Void>> unanswered = new ConcurrentHashMap<>();
    private long sent;

    /** @param insists whether a refused transaction is sent again, so that one refusal does not spoil all later checks */
    Sender(Registers registers, Peers peers, Tracker tracker, Report report, boolean insists) {
        this.insists = insists;
        this.peers = peers;
        this.tracker = tracker;
        this.report = report;
        run = "run-" + registers.runs + "-";
    }

    /** The result completes when the transaction has been answered or refused. */
    synchronized CompletableFuture<Void> send(Transaction transaction, long dueNanos, Lane lane) {
        String id = run + ++sent;
        transaction.dueNanos = dueNanos;
        CompletableFuture<Void> done = transaction.done;
        unanswered.put(id, done);
        List<Object> subjects = Stream.<Object>concat(transaction.students.stream(), transaction.programmes.stream())
                .toList();
        CompletableFuture<?>[] earlier = Stream.concat(
                        subjects.stream().map(latest::get),
                        Stream.ofNullable(transaction.undone).map(undone -> undone.done))
                .filter(previous -> previous != null && !previous.isDone())
                .toArray(CompletableFuture<?>[]::new);
        subjects.forEach(subject -> latest.put(subject, done));
        Commits commits = peers.commits(transaction.origin);
        lane.underWay.incrementAndGet();
        var _ = CompletableFuture.allOf(earlier)
                .thenCompose(_ -> commits.lookUp(transaction.lookups))
                .thenCompose(
                        _ -> commits.post(Commits.body(id, transaction.edits), insists ? faultOnce(transaction) : null))
                .thenAccept(answer -> {
                    long now = System.nanoTime();
                    transaction.answeredNanos = now;
                    transaction.answer = answer;
                    transaction.onAnswer.accept(answer);
                    tracker.answered(new Flight(transaction, answer, now, lane), transaction, now - dueNanos);
                })
                .whenComplete((_, problem) -> {
                    if (problem != null) {
                        lane.underWay.decrementAndGet();
                        report.fault(String.valueOf(problem.getMessage()));
                    }
                    unanswered.remove(id);
                    done.complete(null);
                });
        return done;
    }

    private Consumer<String> faultOnce(Transaction transaction) {
        AtomicBoolean told = new AtomicBoolean();
        return answer -> {
            if (!told.getAndSet(true)) {
                report.fault(transaction.origin.name() + " refused a transaction: " + answer);
            }
        };
    }

    boolean hasAllAnswers() {
        return unanswered.isEmpty();
    }

    void awaitAnswers() {
        unanswered.values().forEach(CompletableFuture::join);
    }
}
