package org.crosswalk.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.HttpChunkedInput;
import io.netty.handler.stream.ChunkedNioFile;
import io.netty.handler.stream.ChunkedWriteHandler;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.crosswalk.host.csv.SheetWriter;
import org.crosswalk.host.driver.Instance;
import org.crosswalk.host.driver.Keeper;
import org.crosswalk.host.sql.Results;
import org.crosswalk.host.sql.SqlTables;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/export}. The table is first written to a file, so that a slow client keeps no snapshot open. */
final class ExportEndpoint implements ApiRoute.Endpoint {
    private static final String TYPE = "text/csv; charset=utf-8";
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int MAX_FILES = 8;

    private final Peer peer;
    private final Keeper keeper;
    private final Workers worker = new Workers("export", 1);
    private final Semaphore files = new Semaphore(MAX_FILES);

    ExportEndpoint(Peer peer, Keeper keeper) {
        this.peer = peer;
        this.keeper = keeper;
    }

    @Override
    public CompletableFuture<Reply> answer(Request request) {
        request.allowParameters("table", "parts");
        Table table = request.readableTable(peer, request.requiredParameter("table"));
        if (request.isHead()) {
            return CompletableFuture.completedFuture(Reply.Stream.empty(TYPE));
        }
        Instance instance = Readiness.instance(keeper);
        if (!files.tryAcquire()) {
            throw ApiError.overloaded();
        }
        return instance.readWhole(
                        request.maySeeParts(),
                        check -> worker.run(() -> SqlTables.retrying(() -> write(table, request.rights(), check))))
                .whenComplete((_, problem) -> {
                    if (problem != null) {
                        files.release();
                    }
                });
    }

    private Reply write(Table table, @Nullable Rights rights, Runnable check) throws IOException {
        SqlTables tables = Readiness.instance(keeper).tables();
        FileChannel file = tables.temporaryFile();
        try {
            Csv csv = new Csv(new BufferedWriter(Channels.newWriter(file, UTF_8), CHUNK_BYTES));
            tables.scan(table, rights, csv);
            check.run();
            ChunkedNioFile chunks = new ChunkedNioFile(file, 0, file.size(), CHUNK_BYTES);
            // The length is sent where chunks are not, so that any client notices a cut.
            Map<String, String> headers =
                    Map.of("Row-Count", Long.toString(csv.rows), "Content-Length", Long.toString(file.size()));
            return new Reply.Stream(TYPE, headers, channel -> send(chunks, channel));
        } catch (IOException e) {
            file.close();
            throw new ApiError(
                    503, "unavailable", "the peer cannot write the export to its own disk: " + e.getMessage());
        } catch (RuntimeException e) {
            file.close();
            throw e;
        }
    }

    private void send(ChunkedNioFile chunks, Channel channel) {
        channel.closeFuture().addListener(_ -> {
            files.release();
            chunks.close();
        });
        channel.pipeline().addLast(new ChunkedWriteHandler());
        channel.writeAndFlush(new HttpChunkedInput(chunks)).addListener(ChannelFutureListener.CLOSE);
    }

    private static final class Csv implements Results {
        private final Writer out;
        private final SheetWriter sheet;
        private long rows;

        Csv(Writer out) {
            this.out = out;
            sheet = new SheetWriter(out);
        }

        @Override
        public void begin(List<String> columns) throws IOException {
            sheet.header(columns);
        }

        @Override
        public void row(List<Value> row) throws IOException {
            sheet.row(row);
            rows++;
        }

        @Override
        public void end() throws IOException {
            out.flush();
        }
    }
}
