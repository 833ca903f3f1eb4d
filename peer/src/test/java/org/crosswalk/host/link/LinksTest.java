package org.crosswalk.host.link;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.logging.Logger;
import org.crosswalk.core.boundary.Ready;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.process.Bundle;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LinksTest {
    private static final Logger LOG = Logger.getLogger("link");

    @TempDir
    Path folder;

    private final List<End> ends = new ArrayList<>();
    private final List<String> log = new CopyOnWriteArrayList<>();
    private Network network;

    @BeforeEach
    void define() throws IOException {
        network = new TestNetwork(folder)
                .campus("north")
                .campus("south")
                .campus("west")
                .laptop("a_laptop")
                .laptop("z_laptop")
                .students("north", "south")
                .students("a_laptop", "north")
                .students("north", "z_laptop")
                .read();
        new Issuer(folder, network).ensure(network.peers().keySet());
        LOG.setFilter(event -> !log.add(event.getMessage()));
    }

    @AfterEach
    void close() {
        ends.forEach(End::close);
        LOG.setFilter(null);
    }

    @Test
    void saysThatALongTurnIsAtWorkUntilItHangs() throws Exception {
        End north = end("north").open();
        End south = end("south").open();
        north.awaitLink("south");
        south.awaitLink("north");
        Semaphore disk = new Semaphore(0);
        north.sockets.run(() -> north.sockets.loop().aside(() -> {
            while (south.busyWords.get() < 2) {
                Thread.onSpinWait();
            }
            disk.acquireUninterruptibly();
            return true;
        }));

        try {
            await("south hears that north is busy", () -> south.busyWords.get() >= 2);
            await("north no longer says so", () -> {
                int before = south.busyWords.get();
                Thread.sleep(2_500);
                return south.busyWords.get() == before;
            });
        } finally {
            south.busyWords.set(2);
            disk.release();
        }
    }

    @Test
    void carriesFramesOfEverySizeInOrder() throws Exception {
        End north = end("north").open();
        End south = end("south").open();
        awaitSteady(north, south);
        Random random = new Random(1);
        List<byte[]> sent = new ArrayList<>();
        for (int size : new int[] {
            0,
            1,
            16_379,
            16_384,
            Connection.PIECE_BYTES,
            Connection.PIECE_BYTES + 1,
            Connection.MAX_MESSAGE_BYTES,
            Connection.MAX_MESSAGE_BYTES + 1,
            7
        }) {
            sent.add(new byte[size]);
            random.nextBytes(sent.getLast());
            north.send("south", sent.getLast());
        }
        for (byte[] frame : sent) {
            assertThat(Arrays.equals(south.frames.take(), frame)).isTrue();
        }
    }

    @Test
    void longWorkOnTheLoopCostsNoLinkAndHoldsUpNoFrame() throws Exception {
        End north = end("north").open();
        End south = end("south").open();
        awaitSteady(north, south);
        int connects = south.connects.get();
        Semaphore work = new Semaphore(0);
        Loop loop = north.sockets.loop();
        Future<Thread> worker = loop.submit(() -> loop.aside(() -> {
            work.acquireUninterruptibly();
            return Thread.currentThread();
        }));
        Thread.sleep(7000);
        south.send("north", new byte[] {1});
        assertThat(north.frames.take()).containsExactly(1);
        work.release();
        assertThat(worker.get()).isSameAs(loop.submit(Thread::currentThread).get());
        assertThat(south.connects).hasValue(connects);
    }

    @Test
    void framesWaitForTheEndOfARestAndTasksDoNot() throws Exception {
        End north = end("north").open();
        End south = end("south").open();
        awaitSteady(north, south);
        long endNs = System.nanoTime() + 2_000_000_000;
        north.sockets.loop().submit(() -> north.sockets.loop().restUntil(endNs)).get();
        south.send("north", new byte[] {1});
        Thread.sleep(100);
        north.send("south", new byte[] {2});
        assertThat(south.frames.take()).containsExactly(2);
        assertThat(System.nanoTime() - endNs).isNegative();
        assertThat(north.frames.take()).containsExactly(1);
        assertThat(System.nanoTime() - endNs).isPositive();
    }

    @Test
    void aClientEndsARestAndItsSocketStillCloses() throws Exception {
        try (Sockets sockets = new Sockets()) {
            Loop loop = sockets.loop();
            Peer.Address address = network.peer("north").api();
            sockets.listen(
                    address,
                    channel -> channel.pipeline().addLast(new SimpleChannelInboundHandler<ByteBuf>() {
                        @Override
                        protected void channelRead0(ChannelHandlerContext context, ByteBuf asked) {
                            var _ = asked.getByte(0) == 0 ? context.close() : context.writeAndFlush(asked.retain());
                        }
                    }));
            Runnable rest =
                    () -> loop.restUntil(System.nanoTime() + Duration.ofHours(1).toNanos());
            loop.submit(rest).get();
            try (Socket client = new Socket(address.host(), address.port())) {
                client.setSoTimeout(60_000);
                for (int word = 2; word >= 0; word--) {
                    client.getOutputStream().write(word);
                    assertThat(client.getInputStream().read()).isEqualTo(word == 0 ? -1 : word);
                    if (word > 0) {
                        loop.submit(rest).get();
                    }
                }
            }
        }
    }

    @Test
    void aLaptopDialsOutWhicheverEndChooses() throws Exception {
        End first = end("a_laptop").open();
        End last = end("z_laptop").open();
        end("north").open();
        first.awaitLink("north");
        last.awaitLink("north");
    }

    @Test
    void endsThatDialAtOnceKeepTheSameConnection() throws Exception {
        End north = end("north");
        End south = end("south");
        for (byte round = 0; round < 5; round++) {
            north.open();
            south.open();
            awaitSteady(north, south);
            south.send("north", new byte[] {round});
            assertThat(north.frames.take()).containsExactly(round);
            north.links.shut();
            south.links.shut();
            north.awaitNoLink();
            south.awaitNoLink();
        }
    }

    @Test
    void shutLinksLetNothingInAndDropTheFramesOfOldConnections() throws Exception {
        End north = end("north").open();
        End laptop = end("a_laptop").open();
        north.awaitLink("a_laptop");
        long old = north.connections.get("a_laptop");
        north.links.shut();
        laptop.awaitNoLink();
        Thread.sleep(1500);
        assertThat(north.connects).hasValue(1);

        north.open().awaitLink("a_laptop");
        north.links.send(List.of(new Ready.Frame("a_laptop", old, new byte[] {1})));
        north.send("a_laptop", new byte[] {2});
        assertThat(laptop.frames.take()).containsExactly(2);
    }

    @Test
    void aQuietLinkStaysAndAFrozenOneIsDroppedAndComesBack() throws Exception {
        End north = end("north").open();
        End laptop = end("a_laptop").open();
        north.awaitLink("a_laptop");
        Thread.sleep(4500);
        assertThat(north.connects).hasValue(1);

        Semaphore thaw = new Semaphore(0);
        laptop.sockets.run(thaw::acquireUninterruptibly);
        north.awaitNoLink();
        assertThat(log).contains("disconnected from a_laptop: it has gone silent");
        thaw.release();
        north.awaitLink("a_laptop");
        // The end that was paused must not blame the other.
        assertThat(log).doesNotContain("disconnected from north: it has gone silent");
    }

    @Test
    void aPeerCannotPoseAsAnother() throws Exception {
        End north = end("north").open();
        ends.add(new End(network, "south", Credentials.of(folder, "west")).open());
        awaitLog("no link to south: west answers at its address");
        awaitLog("a link was not accepted: west is not a neighbour");
        assertThat(north.connects).hasValue(0);
    }

    @Test
    void aCertificateOfAnotherAuthorityIsRefused(@TempDir Path other) throws Exception {
        new Issuer(other, network).ensure(List.of("a_laptop"));
        Files.copy(
                folder.resolve("secrets/north/ca.crt"),
                other.resolve("secrets/a_laptop/ca.crt"),
                StandardCopyOption.REPLACE_EXISTING);
        End north = end("north").open();
        ends.add(new End(other, network, "a_laptop").open());
        awaitLog("a link was not accepted");
        assertThat(north.connects).hasValue(0);
    }

    @Test
    void aRevokedPeerIsCutOffUntilItHasNewCredentials(@TempDir Path machines) throws Exception {
        End north = end("north").open();
        End laptop = bundled(machines, "a_laptop").open();
        north.awaitLink("a_laptop");
        new Issuer(folder, network).replace("a_laptop");
        north.keyring.refresh();
        awaitLog("no link to a_laptop: the certificate of a_laptop is revoked");
        assertThat(north.connections).isEmpty();
        for (String file : List.of("secrets/a_laptop/tls.key", "secrets/a_laptop/tls.crt")) {
            Files.copy(
                    folder.resolve(file),
                    machines.resolve("a_laptop").resolve(file),
                    StandardCopyOption.REPLACE_EXISTING);
        }
        laptop.keyring.refresh();
        north.awaitLink("a_laptop");
    }

    @Test
    void aRevocationTravelsOnToAPeerThatBecomesANeighbourLater(@TempDir Path machines) throws Exception {
        Network later = new TestNetwork(folder)
                .students("south", "west")
                .students("west", "z_laptop")
                .read();
        End north = bundled(machines, "north").open();
        End south = bundled(machines, "south").open();
        End west = bundled(machines, "west");
        End laptop = bundled(machines, "z_laptop");
        north.awaitLink("south");
        Issuer issuer = new Issuer(folder, network);
        issuer.revoke("z_laptop");
        new Courier(issuer.dispatch())
                .deliver("north", requireNonNull(network.peer("north").link()));
        await("south knows", () -> south.keyring.isRevoked(laptop.keyring.certificate()));

        south.links.shut();
        south.links.define(later, "south");
        laptop.links.define(later, "z_laptop");
        west.links.define(later, "west");
        south.open();
        // The laptop is there first, as south is slow to answer.
        Semaphore thaw = new Semaphore(0);
        south.sockets.run(thaw::acquireUninterruptibly);
        west.open();
        laptop.open();
        Thread.sleep(500);
        thaw.release();
        west.awaitLink("south");
        awaitLog("no link to z_laptop: the certificate of z_laptop is revoked");
        assertThat(laptop.connects).hasValue(0);
    }

    @Test
    void aRenewalKeepsTheLinkAndALaptopGetsItsOwnHoweverLate(@TempDir Path machines) throws Exception {
        new Issuer(folder, network, Clock.offset(Clock.systemUTC(), Duration.ofDays(-400))).renew();
        End north = bundled(machines, "north").open();
        End first = bundled(machines, "a_laptop").open();
        End last = bundled(machines, "z_laptop");
        first.awaitLink("north");
        assertThat(last.keyring.certificate().getNotAfter()).isInThePast();

        Issuer issuer = new Issuer(folder, network);
        assertThat(issuer.renewIfDue()).isTrue();
        new Courier(issuer.dispatch())
                .deliver("north", requireNonNull(network.peer("north").link()));
        last.open().awaitLink("north");
        for (End end : List.of(north, first, last)) {
            await(
                    "it is renewed",
                    () -> end.keyring.certificate().getNotAfter().toInstant().isAfter(Instant.now()));
        }
        first.send("north", new byte[] {1});
        assertThat(north.frames.take()).containsExactly(1);
        assertThat(first.connects).hasValue(1);
    }

    @Test
    void aCertificateThatTheAuthorityNoLongerRenewsExpires(@TempDir Path machines) throws Exception {
        End north = end("north").open();
        End laptop = bundled(machines, "a_laptop").open();
        laptop.awaitLink("north");
        Network without =
                new TestNetwork(machines.resolve("without")).campus("north").read();
        new Issuer(folder, without, Clock.offset(Clock.systemUTC(), Duration.ofDays(181))).renew();
        north.keyring.refresh();
        awaitLog("no link to a_laptop: the certificate of a_laptop has expired");
        assertThat(north.connections).isEmpty();
    }

    private End bundled(Path machines, String name) throws IOException {
        Bundle.write(folder, name, machines.resolve(name));
        ends.add(new End(machines.resolve(name), network, name));
        return ends.getLast();
    }

    private End end(String name) throws IOException {
        ends.add(new End(folder, network, name));
        return ends.getLast();
    }

    /** On a slow machine the second of two connections may come late enough to replace the first. */
    private static void awaitSteady(End north, End south) throws Exception {
        await("the link is steady", () -> {
            int connects = north.connects.get() + south.connects.get();
            Thread.sleep(300);
            return north.connections.containsKey("south")
                    && south.connections.containsKey("north")
                    && connects == north.connects.get() + south.connects.get();
        });
    }

    private void awaitLog(String start) throws Exception {
        await("the log says: " + start, () -> log.stream().anyMatch(line -> line.startsWith(start)));
    }
}
