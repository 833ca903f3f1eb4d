package org.crosswalk.engine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.crosswalk.exchange.Opening;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Branch;
import org.jspecify.annotations.Nullable;

/**
 * Commits or admits one large transaction on a branch of the store, a slice in each turn. Nobody sees any of it, and none of it
 * is on disk, until it is merged. So it can be dropped at any time.
 */
final class Job<T> implements Opening.Shown {
    /** A row has an item that stays hidden until the transaction is complete. */
    record Awaited(Stamp transaction, RowId row) {}

    /** A read from the store counts as a row, and as so many looks at rows in memory. */
    private static final int LOOKS_PER_READ = 16;

    final Stamp stamp;
    private final Core core;
    private final Coroutine coroutine;
    private final Branch branch;
    private final List<Awaited> awaited = new ArrayList<>();

    @SuppressWarnings("NullAway") // The work begins by making it.
    private Workspace workspace;

    private @Nullable T result;
    private int looks;

    @SuppressWarnings("NullAway") // The work begins only once the job is complete.
    Job(Core core, Function<Runnable, Coroutine> coroutines, Stamp stamp, Function<Job<T>, T> body) {
        this.core = core;
        this.stamp = stamp;
        branch = core.trunk.branch(() -> spend(LOOKS_PER_READ));
        coroutine = coroutines.apply(() -> {
            // Marks must not move within a piece of work, and older ones only make it rely on more.
            workspace = new Workspace(
                    core.setup,
                    core.batch.branch(branch, () -> spend(1)),
                    core.workspace.parts.marks().copy(),
                    core.setup.start().nonce() + stamp.clock());
            workspace.admission.setStale(core.admission.isStale());
            result = body.apply(this);
        });
    }

    Workspace workspace() {
        return workspace;
    }

    /** Whether other work has changed what it has read. It must not go on then. */
    boolean isOutdated() {
        return branch.isOutdated();
    }

    /** Does a slice, and returns whether that was the last. */
    boolean advance() {
        return coroutine.resume();
    }

    T result() {
        return requireNonNull(result);
    }

    /** Takes out the rows whose hidden items await a transaction that has been shown meanwhile. */
    List<RowId> takeOvertaken() {
        List<RowId> rows = new ArrayList<>();
        awaited.removeIf(each -> isComplete(each.transaction()) && rows.add(each.row()));
        return rows;
    }

    void merge() {
        core.workspace.merge(workspace);
        awaited.forEach(each -> core.visibility.await(each.transaction(), each.row()));
    }

    void close() {
        coroutine.cancel();
        core.trunk.dropBranch();
    }

    @Override
    public boolean isComplete(Stamp transaction) {
        return (transaction.equals(stamp) && !workspace.parts.policy().isOwn(stamp))
                || core.visibility.isComplete(transaction);
    }

    @Override
    public void await(Stamp transaction, RowId row) {
        workspace.parts.batch().onKeep(() -> awaited.add(new Awaited(transaction, row)));
    }

    private void spend(int more) {
        looks += more;
        if (looks > core.setup.limits().rowsPerSlice() * LOOKS_PER_READ) {
            looks = 0;
            coroutine.pause();
        }
    }
}
