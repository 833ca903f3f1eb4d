package org.crosswalk.host.sql;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.Rights;
import org.jspecify.annotations.Nullable;

/** A peer's visible tables, for SQL. It is opened and closed with the engine, and any thread may call it. */
public final class SqlTables implements AutoCloseable {
    private static final Duration SYNC_DELAY = Duration.ofSeconds(60);
    private static final Duration TIME_LIMIT = Duration.ofSeconds(30);

    /** One try at reading, with results of its own. */
    public interface Attempt<T> {
        T run() throws IOException;
    }

    private final Path folder;
    private final Duration timeLimit;
    private final Backlog backlog;
    private final ReaderPool readers;
    private final Follower follower;
    private final Thread thread;

    /**
     * Opens the copy in a folder of its own. Call it before the engine's first turn, with the engine's
     * {@code stepSeries()} and {@code lastStep()}. It does not call the feed itself.
     */
    public SqlTables(Path folder, Peer peer, long series, long lastStep, Feed feed) throws IOException {
        this(folder, peer, series, lastStep, feed, SYNC_DELAY, TIME_LIMIT);
    }

    SqlTables(Path folder, Peer peer, long series, long lastStep, Feed feed, Duration syncDelay, Duration timeLimit)
            throws IOException {
        Path file = Files.createDirectories(folder).resolve("tables.db");
        this.folder = folder;
        this.timeLimit = timeLimit;
        backlog = new Backlog(lastStep, syncDelay);
        readers = new ReaderPool(file, peer);
        follower = new Follower(file, peer, series, feed, backlog, readers, timeLimit);
        follower.adopt(lastStep);
        thread = Thread.ofPlatform().name("tables").daemon().start(follower);
    }

    /** Makes these steps, which follow the last ones, visible to every later query. It never waits. */
    public void publish(List<Step> steps) {
        if (!steps.isEmpty()) {
            backlog.publish(steps);
        }
    }

    /** Returns whether the copy has all published steps by then. */
    public boolean catchUp(Duration limit) throws InterruptedException {
        try {
            var _ = backlog.awaitCurrent(Deadline.after(limit));
            return true;
        } catch (QueryException _) {
            return false;
        }
    }

    /** Whether the copy has been being made again for longer than a query waits. */
    public boolean isOverdue() {
        return follower.isOverdue();
    }

    /** The copy will not ask for the steps up to this one again, even after a power cut. */
    public long durableStep() {
        return follower.durableStep();
    }

    /**
     * Runs the statements on one snapshot, as if the pending changes were made. It blocks for up to the time limit, so neither the engine's thread nor an
     * event loop may call it. After an exception, what {@code results} has taken is to be thrown away.
     *
     * @param rights the limits of what they see, if there are any
     * @throws QueryException if there is no answer
     */
    public void query(List<String> statements, List<Step.Change> pending, @Nullable Rights rights, Results results)
            throws IOException {
        query(statements, pending, false, rights, results);
    }

    /** If edits are made of the answers, no hidden cell passes for a NULL. */
    public void query(
            List<String> statements,
            List<Step.Change> pending,
            boolean isForEdit,
            @Nullable Rights rights,
            Results results)
            throws IOException {
        read(
                (reader, deadline) -> reader.query(statements, pending, isForEdit, rights, deadline, results),
                unread -> (reader, deadline) -> {
                    Map<List<Object>, Step.Change> latest = new LinkedHashMap<>();
                    Stream.concat(unread.stream().flatMap(step -> step.changes().stream()), pending.stream())
                            .forEach(change -> latest.put(List.of(change.table().name(), change.key()), change));
                    reader.query(statements, List.copyOf(latest.values()), isForEdit, rights, deadline, results);
                });
    }

    /** As {@link #query}, for all rows of a table in the order of their key, however many they are. */
    public void scan(Table table, @Nullable Rights rights, Results results) throws IOException {
        read((reader, _) -> reader.scan(table, rights, results), null);
    }

    /** Makes the attempt anew if its query or scan gives way, which it does at most once for each time the log fills or the copy is saved. */
    public static <T> T retrying(Attempt<T> attempt) throws IOException {
        while (true) {
            try {
                return attempt.run();
            } catch (QueryException e) {
                if (e.reason() != QueryException.Reason.GAVE_WAY) {
                    throw e;
                }
            }
        }
    }

    /** Room for an answer that is too large for the heap. The file is gone once it is closed, or the process ends. */
    public FileChannel temporaryFile() throws IOException {
        return FileChannel.open(Files.createTempFile(folder, "answer", null), READ, WRITE, DELETE_ON_CLOSE);
    }

    /** {@code overlaid} makes the same request on a copy that lacks some steps, for when those cannot be written, as on a full disk. */
    private void read(ReaderPool.Request request, @Nullable Function<List<Step>, ReaderPool.Request> overlaid)
            throws IOException {
        try {
            long step;
            try {
                step = backlog.awaitCurrent(Deadline.after(timeLimit));
            } catch (QueryException unwritten) {
                List<Step> unread = backlog.unread();
                if (overlaid == null || unread == null) {
                    throw unwritten;
                }
                readers.run(unread.getFirst().number() - 1, Deadline.after(timeLimit), overlaid.apply(unread));
                if (backlog.published() != unread.getLast().number()) {
                    // The copy may have shown a later step, and the overlay hidden part of that.
                    throw unwritten;
                }
                return;
            }
            readers.run(step, Deadline.after(timeLimit), request);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new QueryException(QueryException.Reason.UNAVAILABLE, "the peer is stopping");
        } catch (SQLException e) {
            if (Sqlite.isDamage(e)) {
                System.getLogger(SqlTables.class.getName()).log(Level.WARNING, e.getMessage() + "; it will be rebuilt");
                backlog.reportDamage();
                throw QueryException.catchingUp();
            }
            throw new QueryException(
                    QueryException.Reason.UNAVAILABLE, "the tables cannot be read: " + Sqlite.reason(e));
        }
    }

    /** Running queries are broken off. Steps that are not yet applied are left to the next start. */
    @Override
    public void close() {
        // Only the last connection to close moves the log into the file, and that must be the follower's.
        readers.refuseAll();
        backlog.close();
        thread.interrupt();
        try {
            thread.join();
            follower.seal();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
