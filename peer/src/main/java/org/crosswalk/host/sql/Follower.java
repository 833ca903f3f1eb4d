package org.crosswalk.host.sql;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.jspecify.annotations.Nullable;

/** The thread that brings the copy up to the published steps, and builds it anew when steps cannot. */
final class Follower implements Runnable {
    private static final int PAGE_ROWS = 2000;
    private static final int PAGE_STEPS = 4096;
    private static final long FULL_BELOW_BYTES = 1 << 20;

    private final Path file;
    private final Peer peer;
    private final long series;
    private final Feed feed;
    private final Backlog backlog;
    private final ReaderPool readers;
    private final SavedCopy saved;

    private @Nullable SqliteWriter copy;

    /** The last step that was applied, or {@link SqliteWriter#UNFINISHED} if the copy is to be rebuilt. */
    private long applied = SqliteWriter.UNFINISHED;

    /** A rebuild reads rows while they change. The copy matches a step again only from this one on. */
    private long wholeFrom;

    /** The engine had no step at the start, so empty tables are a right copy of step 0. */
    private boolean startsEmpty;

    /** The copy is to be saved as soon as a checkpoint is complete. */
    private boolean isSavingDue;

    /** When a query that came as the present rebuild began gives up. */
    private volatile @Nullable Deadline rebuildDue;

    private final Duration timeLimit;

    Follower(Path file, Peer peer, long series, Feed feed, Backlog backlog, ReaderPool readers, Duration timeLimit) {
        this.timeLimit = timeLimit;
        this.file = file;
        this.peer = peer;
        this.series = series;
        this.feed = feed;
        this.backlog = backlog;
        this.readers = readers;
        saved = new SavedCopy(file);
    }

    /**
     * Keeps the file only if it shows one of the engine's steps. This cannot wait: once the engine has gone on, a copy
     * of steps that it lost would look like a copy of the new ones.
     */
    void adopt(long lastStep) throws IOException {
        if (!readers.checksums.unseal()) {
            SqliteWriter.delete(file);
            try {
                saved.restore(readers.checksums);
            } catch (IOException e) {
                warn("the saved copy of the tables cannot be put in place, and will be rebuilt", e);
                SqliteWriter.delete(file);
            }
        }
        try {
            if (Files.exists(file)) {
                applied = copy().adapt(peer, series, readers.checksums.savedStep());
            }
        } catch (SQLException e) {
            warn("the copy of the tables cannot be read, and will be rebuilt", e);
        }
        if (applied == SqliteWriter.UNFINISHED || applied > lastStep) {
            discard();
            startsEmpty = lastStep == 0;
        }
        backlog.reached(applied);
        if (lastStep > 0) {
            backlog.planSync();
        }
    }

    boolean isOverdue() {
        Deadline due = rebuildDue;
        return due != null && due.remainingNs() <= 0;
    }

    long durableStep() {
        return saved.step();
    }

    /** Once the thread has ended, lets the next start go on from the file and not from the saved copy. */
    void seal() {
        // A log is left if the disk is full.
        if (Files.exists(file) && !Files.exists(SqliteWriter.logOf(file))) {
            try {
                PrivateFiles.syncAll(
                        file.toAbsolutePath().resolveSibling(""), List.of(String.valueOf(file.getFileName())));
                readers.checksums.seal(shownAt(applied));
            } catch (IOException e) {
                warn("the copy of the tables could not be synced", e);
            }
        }
    }

    @Override
    public void run() {
        try {
            for (Backlog.Work work = backlog.awaitWork(); !work.last(); work = backlog.awaitWork()) {
                attempt(work);
            }
        } catch (InterruptedException _) {
            // Only closing interrupts this thread, and the next start catches up.
        } finally {
            closeCopy();
            saved.close();
        }
    }

    private void attempt(Backlog.Work work) throws InterruptedException {
        try {
            if (work.damaged() || applied == SqliteWriter.UNFINISHED || hasGoneBack() || !catchUp(work)) {
                rebuild();
                catchUp(work);
            }
            isSavingDue |= work.sync() && applied >= wholeFrom && saved.isDue(applied);
            if (isSavingDue && (copy().checkpoint() || checkpointBetweenQueries())) {
                endWaitForSaving();
                saved.begin(applied, readers.checksums);
            }
            if (saved.step() < applied || applied < wholeFrom) {
                backlog.planSync();
            }
        } catch (SQLException | IOException | RuntimeException | OutOfMemoryError e) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            warn("the copy of the tables could not be written, and will be tried again", e);
            closeCopy(!Sqlite.isDamage(e) && isDiskFull());
            if (Sqlite.isDamage(e)) {
                applied = SqliteWriter.UNFINISHED;
                backlog.reached(applied);
                if (!work.damaged()) {
                    backlog.reportDamage();
                    return;
                }
            }
            backlog.failed(e instanceof SQLException failure ? Sqlite.reason(failure) : String.valueOf(e.getMessage()));
        }
    }

    /** A copy that was closed after a failure may open with less of its log. */
    private boolean hasGoneBack() throws SQLException {
        return copy == null && copy().step() != shownAt(applied);
    }

    private long shownAt(long step) {
        return step >= wholeFrom ? step : SqliteWriter.UNFINISHED;
    }

    /** Returns false if a step that it needs is no longer kept. */
    private boolean catchUp(Backlog.Work work) throws SQLException, IOException, InterruptedException {
        long inMemoryAfter = work.upTo() - work.steps().size();
        while (applied < inMemoryAfter) {
            int limit = (int) Math.min(PAGE_STEPS, inMemoryAfter - applied);
            List<Step> page = feed.steps(applied, limit).orElse(List.of());
            if (page.isEmpty()) {
                return false;
            }
            apply(page);
        }
        if (applied < work.upTo()) {
            apply(work.steps()
                    .subList((int) (applied - inMemoryAfter), work.steps().size()));
        }
        return true;
    }

    private void apply(List<Step> steps) throws SQLException, IOException, InterruptedException {
        copy().begin();
        for (Step step : steps) {
            saved.noteChanges(Math.max(step.size(), step.weight()));
            copy().write(step.changes());
            if (step.isInParts()) {
                writeParts(step);
            }
        }
        commit(steps.getLast().number());
        boundLog();
    }

    private void writeParts(Step step) throws SQLException, IOException {
        byte[] place = null;
        do {
            Step.Part part = feed.part(step.number(), place)
                    .orElseThrow(() -> new IOException("step " + step.number() + " is no longer kept"));
            copy().write(part.changes());
            place = part.next();
        } while (place != null);
    }

    private void boundLog() throws SQLException, IOException, InterruptedException {
        if (copy().logIsLong() && !saved.isSaving()) {
            checkpointBetweenQueries();
        } else if (!isSavingDue) {
            readers.endDrain();
        }
    }

    /** Returns false while queries run that began before it was first called. Later ones give way. */
    private boolean checkpointBetweenQueries() throws SQLException, InterruptedException {
        if (!readers.drain()) {
            return false;
        }
        readers.pause();
        try {
            return copy().checkpoint();
        } finally {
            readers.resume();
        }
    }

    private void endWaitForSaving() {
        isSavingDue = false;
        readers.endDrain();
    }

    private void commit(long step) throws SQLException {
        long shown = shownAt(step);
        copy().allowCheckpoints(!saved.isSaving());
        copy().commit(shown);
        applied = step;
        rebuildDue = shown == SqliteWriter.UNFINISHED ? rebuildDue : null;
        backlog.reached(shown);
    }

    private void rebuild() throws SQLException, IOException, InterruptedException {
        backlog.reached(SqliteWriter.UNFINISHED);
        rebuildDue = Objects.requireNonNullElse(rebuildDue, Deadline.after(timeLimit));
        readers.pause();
        try {
            discard();
            copy().allowCheckpoints(true);
            copy().createTables(peer, series);
        } finally {
            readers.resume();
        }
        boolean empty = startsEmpty;
        startsEmpty = false;
        long from = empty ? 0 : feed.lastStep();
        for (Table table : peer.tables().values()) {
            if (!empty) {
                load(table);
            }
            copy().createIndexes(table);
        }
        wholeFrom = empty ? 0 : feed.lastStep();
        copy().begin();
        commit(from);
    }

    private void load(Table table) throws SQLException, IOException {
        List<Step.Change> page = feed.rows(table, null, PAGE_ROWS);
        while (!page.isEmpty()) {
            copy().begin();
            copy().write(page);
            copy().commit(SqliteWriter.UNFINISHED);
            page = feed.rows(table, page.getLast().key(), PAGE_ROWS);
        }
    }

    private SqliteWriter copy() throws SQLException {
        if (copy == null) {
            copy = new SqliteWriter(file, readers.checksums);
        }
        return copy;
    }

    /** Removes the files for good: one that came back after a power cut could pass for current. */
    private void discard() throws IOException {
        closeCopy();
        applied = SqliteWriter.UNFINISHED;
        Path folder = PrivateFiles.createFolder(file.toAbsolutePath().resolveSibling(""));
        SqliteWriter.delete(file);
        saved.delete();
        PrivateFiles.sync(folder);
        readers.checksums.decode(new byte[0]);
    }

    private boolean isDiskFull() {
        return Files.exists(file) && file.toFile().getUsableSpace() < FULL_BELOW_BYTES;
    }

    private void closeCopy() {
        closeCopy(false);
    }

    private void closeCopy(boolean staysReadable) {
        endWaitForSaving();
        saved.stop();
        try {
            if (staysReadable) {
                readers.holdOpen();
            } else {
                readers.closeIdle();
            }
            if (copy != null) {
                copy.close();
            }
        } catch (SQLException e) {
            warn("the copy of the tables could not be closed", e);
        }
        copy = null;
    }

    private static void warn(String message, Throwable cause) {
        System.getLogger(Follower.class.getName()).log(Level.WARNING, message, cause);
    }
}
