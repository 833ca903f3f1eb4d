package org.crosswalk.host.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.rocks.Backups;

/** {@code GET /v1/backup}. Backups are made one at a time, while the peer goes on working. */
final class BackupEndpoint implements ApiRoute.Endpoint {
    private static final Logger LOG = Logger.getLogger("api");
    private static final String TYPE = "application/zip";
    private static final int CHUNK_BYTES = 256 << 10;

    /** The copy keeps old files of the store alive, so a client that stops reading must not hold it for ever. */
    private static final int PATIENCE_SECONDS = 60;

    private final Keeper keeper;
    private final Workers worker = new Workers("backup", 1);

    BackupEndpoint(Keeper keeper) {
        this.keeper = keeper;
    }

    @Override
    public CompletableFuture<Reply> answer(Request request) {
        if (request.isHead()) {
            return CompletableFuture.completedFuture(Reply.Stream.empty(TYPE));
        }
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        var _ = worker.run(() -> sendAlone(reply)).exceptionally(problem -> {
            LOG.warning("a backup failed: " + problem.getMessage());
            return reply.completeExceptionally(problem);
        });
        return reply;
    }

    /** After a change of definition, the endpoint that this one replaces may still be using the scratch folder. */
    private boolean sendAlone(CompletableFuture<Reply> reply) throws IOException {
        synchronized (keeper.data().scratchLock()) {
            return send(reply);
        }
    }

    private boolean send(CompletableFuture<Reply> reply) throws IOException {
        try {
            Path copy = keeper.data().emptyScratch();
            keeper.copyStore(copy);
            CompletableFuture<Channel> opened = new CompletableFuture<>();
            reply.complete(new Reply.Stream(TYPE, Map.of(), opened::complete));
            Channel channel = opened.join();
            try {
                Backups.write(keeper.data(), copy, new BufferedOutputStream(new Chunks(channel), CHUNK_BYTES));
            } finally {
                var _ = channel.close();
            }
            LOG.info("sent a backup");
            return true;
        } finally {
            keeper.data().emptyScratch();
        }
    }

    /** Each write waits until the client has taken it. */
    private static final class Chunks extends OutputStream {
        private final Channel channel;

        Chunks(Channel channel) {
            this.channel = channel;
        }

        @Override
        public void write(int oneByte) throws IOException {
            write(new byte[] {(byte) oneByte}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            await(channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes, offset, length))));
        }

        @Override
        public void close() throws IOException {
            await(channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT));
        }

        private static void await(ChannelFuture sent) throws IOException {
            if (!sent.awaitUninterruptibly(PATIENCE_SECONDS, TimeUnit.SECONDS) || !sent.isSuccess()) {
                throw new IOException("the client stopped reading");
            }
        }
    }
}
