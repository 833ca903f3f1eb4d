package org.crosswalk.tools.postgres;

import java.io.IOException;
import java.util.Objects;
import org.crosswalk.host.client.RemoteTables;
import org.jspecify.annotations.Nullable;

/** The peer's stream while it is open, and what has been read of it since the last arrival. */
final class PeerFeed implements AutoCloseable {
    private final RemoteTables remote;
    private final Installation installation;
    private @Nullable PeerChanges stream;
    private PendingSteps pending;
    private boolean isBehindOnKeys = true;

    PeerFeed(RemoteTables remote, Installation installation) {
        this.remote = remote;
        this.installation = installation;
        pending = noSteps(remote, installation);
    }

    private static PendingSteps noSteps(RemoteTables remote, Installation installation) {
        return new PendingSteps(remote.peer().name(), PeerChanges.mostRows(installation));
    }

    void open(String place) throws IOException {
        stream = new PeerChanges(remote.client(), installation, place);
    }

    boolean isOpen() {
        return stream != null;
    }

    PendingSteps pending() {
        return pending;
    }

    /** Up to the peer's latest step. */
    void read() throws IOException, InterruptedException {
        if (stream != null) {
            pending.add(stream.read());
            isBehindOnKeys = false;
        }
    }

    /** Past the last commit that has changed keys at least. Gives the step that it has come to, if the stream is open. */
    @Nullable
    Long readForACommit() throws IOException, InterruptedException {
        if (stream == null) {
            return null;
        }
        pending.add(isBehindOnKeys ? stream.read() : stream.readArrived());
        isBehindOnKeys = false;
        return stream.step();
    }

    /** Without the stream all rows will be compared. */
    void noteSent(String transaction, Changes commit) {
        if (stream != null) {
            pending.noteSent(transaction, commit);
            isBehindOnKeys |= !commit.list().stream().allMatch(RowChange::staysPut);
        }
    }

    void noteForgotten(Changes changes) throws IOException, InterruptedException {
        if (stream != null) {
            read();
            pending.noteForgotten(changes, installation);
        }
    }

    /** Forgets what has been read, and gives the place after it. */
    String pass() {
        pending = noSteps(remote, installation);
        return Objects.requireNonNull(stream).place();
    }

    void requireUnbroken() throws IOException {
        if (stream != null) {
            stream.requireUnbroken();
        }
    }

    @Override
    public void close() throws IOException {
        if (stream != null) {
            stream.close();
        }
    }
}
