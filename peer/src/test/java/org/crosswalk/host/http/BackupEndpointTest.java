package org.crosswalk.host.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.link.Links;
import org.crosswalk.host.link.Sockets;
import org.crosswalk.host.process.NativeLibraries;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.host.rocks.Backups;
import org.crosswalk.host.rocks.DataFolder;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A change of definition makes a new endpoint, while the old one may still be at work. */
@Timeout(120)
class BackupEndpointTest {
    private static final Request GET =
            new Request(HttpMethod.GET, new QueryStringDecoder("/v1/backup"), EmptyHttpHeaders.INSTANCE, new byte[0]);

    @TempDir
    Path folder;

    @Test
    void twoEndpointsOfOneFolderTakeTurns() throws Exception {
        Network network = new TestNetwork(folder).campus("north").read();
        new Issuer(folder, network).ensure(List.of("north"));
        NativeLibraries.load();
        Credentials credentials = Credentials.of(folder, "north");
        Keyring keyring = new Keyring(credentials);
        try (DataFolder data = DataFolder.open(folder.resolve("data"), "north");
                Sockets sockets = new Sockets()) {
            Links links = Links.start(network, "north", keyring, sockets);
            Keeper keeper = new Keeper(network, "north", credentials, keyring, Set.of(), data, links, () -> {});
            try {
                Reply first = new BackupEndpoint(keeper).answer(GET).get();
                CompletableFuture<Reply> second = new BackupEndpoint(keeper).answer(GET);

                await("the second is ready or waits", () -> second.isDone() || isABackupBlocked());

                assertThat(second).isNotDone();
                Backups.restore(receive(first, "first.zip"), folder.resolve("first"));
                Backups.restore(receive(second.get(), "second.zip"), folder.resolve("second"));
            } finally {
                keeper.stop();
                keeper.instance().tables().close();
            }
        }
    }

    private Path receive(Reply reply, String name) throws Exception {
        Path file = folder.resolve(name);
        try (OutputStream out = Files.newOutputStream(file)) {
            EmbeddedChannel channel = new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
                @Override
                public void write(ChannelHandlerContext context, Object chunk, ChannelPromise sent) throws IOException {
                    out.write(ByteBufUtil.getBytes(((HttpContent) chunk).content()));
                    sent.setSuccess();
                }
            });
            ((Reply.Stream) reply).writer().accept(channel);
            await("it is sent", () -> channel.closeFuture().isDone());
        }
        return file;
    }

    private static boolean isABackupBlocked() {
        return Thread.getAllStackTraces().keySet().stream()
                .anyMatch(
                        thread -> thread.getName().startsWith("backup-") && thread.getState() == Thread.State.BLOCKED);
    }
}
