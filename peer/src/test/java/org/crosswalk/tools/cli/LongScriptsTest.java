package org.crosswalk.tools.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.CountingOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.network.Peer;
import org.crosswalk.tools.shell.ShellSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a script sends grows no faster than the script. */
@Timeout(180)
class LongScriptsTest extends WithRegistry {
    private final List<CountingOutputStream> requests = new CopyOnWriteArrayList<>();

    @Override
    Path network() {
        return Path.of("src/test/resources/networks/actions");
    }

    @Test
    void aDeleteDoesNotSendTheChildrenOfEarlierOnes() throws IOException {
        registry.ok("sql", "north", "INSERT INTO room VALUES " + tuples(20, 1));
        registry.ok("sql", "north", "INSERT INTO booking VALUES " + tuples(600, 30));
        Peer north = registry.network.peer("north");
        try (ServerSocket relay = new ServerSocket(0, 9, InetAddress.getLoopbackAddress())) {
            Thread.ofVirtual().start(() -> relay(relay, north.api().port()));
            Peer.Address address = new Peer.Address("127.0.0.1", relay.getLocalPort());
            Peer relayed = new Peer(north.name(), address, north.link(), north.tables(), north.trust());
            ShellSession shell = new ShellSession(new RemoteTables(relayed, PeerClient.of(registry.folder, relayed)));
            shell.run("BEGIN");
            long firstHalf = sentToDelete(shell, 0, 10);
            assertThat(sentToDelete(shell, 10, 20)).isPositive().isLessThan(firstHalf * 3 / 2);
            shell.run("COMMIT");
        }
        assertThat(registry.rows("north", "SELECT * FROM booking")).isEmpty();
    }

    private long sentToDelete(ShellSession shell, int from, int to) throws IOException {
        long before = sent();
        for (int room = from; room < to; room++) {
            shell.run("DELETE FROM room WHERE id = " + room);
        }
        return sent() - before;
    }

    private long sent() {
        return requests.stream().mapToLong(CountingOutputStream::getCount).sum();
    }

    private static String tuples(int count, int toAParent) {
        return IntStream.range(0, count)
                .mapToObj(id -> "(" + id + ", " + id / toAParent + ")")
                .collect(joining(", "));
    }

    private void relay(ServerSocket relay, int port) {
        try {
            while (true) {
                Socket client = relay.accept();
                Socket peer = new Socket(InetAddress.getLoopbackAddress(), port);
                CountingOutputStream counted = new CountingOutputStream(peer.getOutputStream());
                requests.add(counted);
                copy(client, counted);
                copy(peer, client.getOutputStream());
            }
        } catch (IOException _) {
            // The test has closed the relay.
        }
    }

    private static void copy(Socket from, OutputStream to) {
        Thread.ofVirtual().start(() -> {
            try (from;
                    to) {
                from.getInputStream().transferTo(to);
            } catch (IOException _) {
                // The other direction has closed the connection.
            }
        });
    }
}
