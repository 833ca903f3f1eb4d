package org.crosswalk.tools.cli;

import static org.crosswalk.host.process.TestNetwork.await;

import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.crosswalk.tools.postgres.Attachment;
import org.crosswalk.tools.postgres.Consent;
import org.crosswalk.tools.postgres.Database;
import org.crosswalk.tools.sheet.Progress;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The guide's two campuses, with peers and attachments in this process. North ranks south higher, and does not share its guests' remarks. */
@Timeout(600)
abstract class WithTwoDatabases extends WithRegistry {
    static final String OTHER_VALUES = "has other values for";

    /** In place of 100,000. */
    static final int MOST_ROWS = 50;

    static Postgres postgres;

    /** For the next start. With so few rows in a transaction, many tests' commits need parts. */
    final Set<Consent> consents = EnumSet.of(Consent.IN_PARTS);

    /** If attach asks whether a row with other values is the same, the administrator starts it again with --pair-by-names.  Any other doubt stays. */
    boolean vouchesForChangedRows;

    /** For the next start too. */
    int mostRows = MOST_ROWS;

    private final Map<String, Thread> attachments = new HashMap<>();
    private final Map<String, StringWriter> outputs = new HashMap<>();

    @Override
    Path network() {
        return Path.of("src/test/resources/networks/attached");
    }

    @BeforeAll
    static void startPostgres(@TempDir Path home) throws Exception {
        postgres = new Postgres(home);
    }

    @AfterAll
    static void stopPostgres() throws IOException {
        if (postgres != null) {
            postgres.close();
        }
    }

    @BeforeEach
    void createDatabases() throws Exception {
        for (String peer : registry.network.peers().keySet()) {
            sql("postgres", "CREATE DATABASE " + peer);
            sql(peer, Files.readString(network().resolve("peers", peer, "schema.sql")));
        }
        sql("north", "ALTER TABLE guest ADD remark text");
    }

    @AfterEach
    void dropDatabases() throws Exception {
        for (String peer : registry.network.peers().keySet()) {
            System.out.println(said(peer));
            stopAttach(peer);
            sql("postgres", "DROP DATABASE " + peer + " (FORCE)");
        }
    }

    /** Returns when both sides are equal. */
    void attach(String peer) throws Exception {
        startAttach(peer);
        await("attach has started", () -> said(peer).contains("Attached") || !isAttached(peer));
    }

    boolean isAttached(String peer) {
        return attachments.get(peer) instanceof Thread thread && thread.isAlive();
    }

    /** Since it was last started. */
    String said(String peer) {
        return String.valueOf(outputs.get(peer));
    }

    void startAttach(String peer) {
        startAttach(peer, postgres.port);
    }

    void startAttach(String peer, int port) {
        AtomicBoolean answers = new AtomicBoolean(vouchesForChangedRows);
        StringWriter output = new StringWriter() {
            @Override
            public void flush() {
                if (getBuffer().indexOf(OTHER_VALUES) >= 0 && answers.getAndSet(false)) {
                    throw new CancellationException();
                }
            }
        };
        outputs.put(peer, output);
        Function<Set<Consent>, Attachment> attachment = given -> new Attachment(
                new Database("postgresql://admin@127.0.0.1:" + port + "/" + peer, Map.of()),
                registry.folder,
                peer,
                new Progress(new PrintWriter(output)),
                mostRows,
                given);
        Set<Consent> first = Set.copyOf(consents);

        Thread thread = Thread.ofPlatform().start(() -> {
            try {
                try {
                    attachment.apply(first).run();
                } catch (CancellationException _) {
                    attachment
                            .apply(Sets.union(first, Set.of(Consent.PAIR_BY_NAMES)))
                            .run();
                }
            } catch (InterruptedException _) {
                output.write("Stopped.");
            } catch (IOException | RuntimeException e) {
                output.write(Throwables.getStackTraceAsString(e));
            }
        });
        attachments.put(peer, thread);
    }

    void stopAttach(String peer) throws Exception {
        for (Thread thread = attachments.remove(peer);
                thread != null && thread.isAlive();
                thread.join(Duration.ofMillis(100))) {
            thread.interrupt();
        }
        awaitRows(
                peer, "SELECT count(*) FROM pg_replication_slots WHERE active AND database = current_database()", "0");
    }

    /** Keeps a copy of north's database, whose attach is stopped. */
    void backUp() throws SQLException {
        sql("postgres", "DROP DATABASE IF EXISTS backup");
        sql("postgres", "CREATE DATABASE backup TEMPLATE north");
    }

    void restore() throws SQLException {
        sql("postgres", "DROP DATABASE north (FORCE)");
        sql("postgres", "ALTER DATABASE backup RENAME TO north");
    }

    String sql(String database, String statements) throws SQLException {
        return postgres.sql(database, statements);
    }

    void awaitRows(String database, String query, String... rows) throws Exception {
        WithAttachedPostgres.awaitText(() -> sql(database, query), String.join("\n", rows));
    }

    void awaitAtPeer(String peer, String query, String... rows) throws Exception {
        WithAttachedPostgres.awaitText(() -> String.join("\n", registry.rows(peer, query)), String.join("\n", rows));
    }
}
