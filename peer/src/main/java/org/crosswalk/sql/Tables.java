package org.crosswalk.sql;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.network.Peer;
import org.crosswalk.protocol.Step;

/** A peer's visible tables, for SQL. It is opened and closed with the engine, and any thread may call it. */
public final class Tables implements AutoCloseable {
    /**
     * Opens the copy in a folder of its own. Call it before the engine's first turn, with the engine's
     * {@code stepSeries()} and {@code lastStep()}. It does not call the feed itself.
     */
    public Tables(Path folder, Peer peer, long series, long lastStep, Feed feed) throws IOException {}

    /** Makes these steps, which follow the last ones, visible to every later query. It never waits. */
    public void publish(List<Step> steps) {}

    /** The copy will not ask for the steps up to this one again, even after a power cut. */
    public long durableStep() {
        return 0;
    }

    /**
     * Runs the statements on one snapshot. It blocks for up to the time limit, so neither the engine's thread nor an
     * event loop may call it. After an exception, what {@code results} has taken is to be thrown away.
     *
     * @throws QueryException if there is no answer
     */
    public void query(List<String> statements, Results results) throws IOException {
        throw new QueryException(QueryException.Reason.UNAVAILABLE, "queries are not served yet");
    }

    @Override
    public void close() {}
}
