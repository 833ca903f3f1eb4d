package org.crosswalk.host.driver;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.crosswalk.core.boundary.Ready;
import org.crosswalk.model.api.Outcome;
import org.jspecify.annotations.Nullable;

/** The requests that an engine has yet to answer. There is a limit to them, past which the peer pushes back. */
final class Requests {
    static final int MAX_OPEN = 10_000;
    static final int MAX_OPEN_EDITS = 200_000;

    /** Commits of fewer edits have an allowance of their own, which large ones cannot use up. */
    static final int SMALL = 1000;

    private record Commit(int edits, CompletableFuture<Outcome> outcome) {}

    private final Map<Long, Commit> commits = new HashMap<>();
    private final Map<Long, CompletableFuture<?>> reads = new HashMap<>();
    private long lastRequest;

    /** Of small commits, and of large ones. */
    private final int[] openEdits = new int[2];

    private @Nullable UnavailableException failure;

    /** Calls {@code submit} with the request's number, unless the commit is turned away. */
    synchronized CompletableFuture<Outcome> openCommit(int edits, LongConsumer submit) {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        if (commits.size() >= MAX_OPEN || openEdits[size(edits)] + edits > MAX_OPEN_EDITS) {
            return CompletableFuture.failedFuture(new UnavailableException(
                    "overloaded", "too many edits are waiting to be committed; nothing changed, so try again"));
        }
        Commit commit = new Commit(edits, new CompletableFuture<>());
        commits.put(++lastRequest, commit);
        openEdits[size(edits)] += edits;
        submit.accept(lastRequest);
        return commit.outcome();
    }

    private static int size(int edits) {
        return edits < SMALL ? 0 : 1;
    }

    void answer(Ready.Answer answer) {
        Commit commit;
        synchronized (this) {
            commit = commits.remove(answer.request());
            if (commit == null) {
                return;
            }
            openEdits[size(commit.edits())] -= commit.edits();
        }
        commit.outcome().complete(answer.outcome());
    }

    /** Hands {@code ask} the future to complete, unless the engine has failed. */
    synchronized <T> CompletableFuture<T> openRead(Consumer<CompletableFuture<T>> ask) {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        CompletableFuture<T> answer = new CompletableFuture<>();
        long request = ++lastRequest;
        reads.put(request, answer);
        var _ = answer.whenComplete((_, _) -> closeRead(request));
        ask.accept(answer);
        return answer;
    }

    private synchronized void closeRead(long request) {
        reads.remove(request);
    }

    void failAll(UnavailableException why) {
        List<Commit> openCommits;
        List<CompletableFuture<?>> openReads;
        synchronized (this) {
            failure = why;
            openCommits = new ArrayList<>(commits.values());
            openReads = new ArrayList<>(reads.values());
            commits.clear();
        }
        // A write that was not synced may still be found when the store is opened again.
        UnavailableException inDoubt = new UnavailableException(
                "outcome_unknown",
                why.getMessage() + ". The transaction may or may not be committed: send it again with the same id");
        openCommits.forEach(commit -> commit.outcome().completeExceptionally(inDoubt));
        openReads.forEach(read -> read.completeExceptionally(why));
    }
}
