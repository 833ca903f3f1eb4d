package org.crosswalk.tools.postgres;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Network;
import org.crosswalk.tools.sheet.Progress;

/** Keeps a database and a peer equal, in rounds. After any failure it starts again from what PostgreSQL has stored.
 *
 * @param mostRows more than so many rows go through the heap in parts
 */
public record Attachment(
        Database database, Path network, String peer, Progress progress, int mostRows, Set<Consent> consents) {
    private static final Duration ROUND = Duration.ofMillis(200);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(1);
    private static final double CHORES_A_SECOND = 0.5;

    /** Ends only if it cannot start, or if the two sides no longer have the same tables. */
    public void run() throws IOException, InterruptedException {
        try (Reporter reporter = new Reporter(readFolder().client(), progress)) {
            while (true) {
                try {
                    connect(reporter);
                } catch (SQLException | IOException e) {
                    String problem = (e instanceof SQLException ? database + ": " : "") + e.getMessage();
                    if (!reporter.hasStarted()) {
                        throw new IOException(problem, e);
                    }
                    if (reporter.setProblem(problem)) {
                        progress.note("Trying again: " + problem);
                    }
                } catch (RuntimeException e) {
                    var _ = reporter.setProblem("attach has ended: " + e.getMessage());
                    throw e;
                }
                Thread.sleep(PAUSE_AFTER_FAILURE);
            }
        }
    }

    /** Removes all that {@code attach} keeps in the database. The rows stay at both sides. */
    public void detach() throws IOException {
        RemoteTables remote = readFolder();
        try (WatchedConnections connections = new WatchedConnections(database);
                Session session = new Session(connections)) {
            Installation.remove(session, remote.peer());
        } catch (SQLException e) {
            throw new IOException(database + ": " + e.getMessage(), e);
        }
        progress.note("Detached " + database + ".");
        Reattachment.noteDetached(remote);
        var _ = remote.client().send("DELETE", "/v1/attachment", new byte[0]);
    }

    /** It may have changed since the last time. */
    private RemoteTables readFolder() throws IOException {
        return remote(NetworkReader.read(network));
    }

    private RemoteTables remote(Network defined) throws IOException {
        return new RemoteTables(defined.peer(peer), PeerClient.of(network, defined.peer(peer)));
    }

    private void connect(Reporter reporter) throws SQLException, IOException, InterruptedException {
        Network defined = NetworkReader.read(network);
        RemoteTables remote = remote(defined);
        try (WatchedConnections connections = new WatchedConnections(database);
                Session session = new Session(connections);
                Session marker = new Session(connections)) {
            Installation installation = Installation.open(
                    session,
                    remote.peer(),
                    defined.mappingsOf(peer),
                    Files.readString(network.resolve("peers", peer, "schema.sql")),
                    mostRows,
                    progress);
            if (!reporter.hasStarted()
                    && session.texts("SHOW max_slot_wal_keep_size").contains("-1")) {
                progress.note(
                        "Set max_slot_wal_keep_size, or PostgreSQL's log grows without end while attach is stopped.");
            }
            if (!reporter.hasStarted()) {
                RowsInDoubt.haveLookedAtAgain(session);
            }
            try (Slot slot = new Slot(connections, installation, marker)) {
                reporter.start(session);
                Outbox outbox = new Outbox(session, installation);
                exchange(
                        remote,
                        connections,
                        outbox,
                        new Capture(outbox, marker, slot, new PeerRows(remote), consents),
                        reporter);
            } catch (Shape.ChangedException _) {
                progress.note("A shared table or one of its rules has changed.");
            } catch (Slot.GapException e) {
                progress.note("The log cannot be followed: " + e.getMessage() + ".");
                session.rollback();
                Installation.haveCompared(session);
                session.commit();
            } catch (PeerChanges.GapException _) {
                progress.note("All rows will be compared, since the peer has changed too much.");
                session.rollback();
                session.run("UPDATE crosswalk.state SET event = NULL");
                session.commit();
            }
        }
    }

    private void exchange(
            RemoteTables remote, WatchedConnections connections, Outbox outbox, Capture capture, Reporter reporter)
            throws SQLException, IOException, InterruptedException {
        Session session = outbox.session();
        Installation installation = outbox.installation();
        // This needs no peer, so the log is freed also while that is away.
        capture.start(reporter);
        capture.takeToSend();
        RefusedTransactions heldCommits = new RefusedTransactions(session, installation, "the peer", reporter);
        Arrivals.Lanes lanes = new Arrivals.Lanes(
                heldCommits,
                new RefusedTransactions(session, installation, "PostgreSQL", reporter),
                new Inbox(session, installation));
        RowWriter toDatabase = new RowWriter(session, installation, capture, heldCommits, remote);
        RateLimiter chores = RateLimiter.create(CHORES_A_SECOND);
        try (PeerFeed feed = new PeerFeed(remote, installation)) {
            List<Lane> waiting = List.of(lanes.heldArrivals(), lanes.inbox());
            PeerWriter toPeer = new PeerWriter(remote, outbox, feed, waiting);
            Arrivals arrivals = new Arrivals(outbox, feed, lanes, toPeer, toDatabase, consents);
            arrivals.resume();
            new PeerLosses(remote.client()).makeGood(outbox);

            Sender sender = new Sender(
                    outbox, toPeer, heldCommits, new OldNews(outbox, remote, feed, waiting), reporter, consents);
            sender.send();
            new Sequences(session, installation, remote, heldCommits.all()).catchUp(reporter);
            for (boolean wasEqual = false; ; ) {
                Instant start = Instant.now();
                Stopwatch round = Stopwatch.createStarted();
                capture.takeToSend();
                feed.requireUnbroken();
                sender.send();
                reporter.sentUntil(start);
                if (arrivals.write(connections, reporter)) {
                    reporter.arrivedUntil(start);
                    if (!wasEqual) {
                        progress.note("Attached: " + database + " and "
                                + remote.peer().name() + " follow each other.");
                    }
                    wasEqual = true;
                }
                if (chores.tryAcquire()) {
                    installation.requireSameShape(session);
                    session.commit();
                    Status status = remote.client().status();
                    feed.requireUnbroken();
                    outbox.prune(status.links().isEmpty() ? 0 : status.onOneDisk());
                    toPeer.lateCommits().listWhatTheyHavePassed();
                    reporter.save(session);
                }
                session.commit();
                Thread.sleep(ROUND.minus(round.elapsed()));
            }
        }
    }
}
