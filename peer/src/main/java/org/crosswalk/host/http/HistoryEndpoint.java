package org.crosswalk.host.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.api.HistoryQuery;
import org.crosswalk.model.api.Search;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.rights.TableRights;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/history}. */
record HistoryEndpoint(Peer peer, Searches searches) implements ApiRoute.Endpoint {
    private static final Instant FOR_EVER = Instant.ofEpochMilli(Long.MAX_VALUE);
    private static final DateTimeFormatter MILLISECONDS =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    @Override
    public CompletableFuture<Reply> answer(Request request) throws IOException {
        request.allowParameters("table", "key", "user", "since", "until", "limit", "after", "replacements");
        String key = request.parameter("key");
        String name = key == null ? request.parameter("table") : request.requiredParameter("table");
        Table table = name == null ? null : request.readableTable(peer, name);
        HistoryQuery question = new HistoryQuery(
                table,
                table == null || key == null ? null : StateEndpoints.key(table, key),
                request.parameter("user"),
                request.parameter("since") instanceof String since ? time(since, 0) : Instant.EPOCH,
                request.parameter("until") instanceof String until ? time(until, 1) : FOR_EVER,
                request.parameter("after"),
                request.rights() == null && "true".equals(request.parameter("replacements")));
        int limit = StateEndpoints.limit(request);
        return searches.run(request, engine -> new Page(entries(engine, question), request.rights(), limit))
                .thenApply(page -> Reply.json(200, page::write));
    }

    static HistoryQuery allOf(Table table, List<Value> key) {
        return new HistoryQuery(table, key, null, Instant.EPOCH, FOR_EVER, null);
    }

    /** A date stands for the midnight so many days later. */
    private static Instant time(String text, int days) {
        try {
            Instant time = ((Value.Timestamp) Type.of(Type.Kind.TIMESTAMP).fit(new Value.Text(text)))
                    .value()
                    .toInstant(ZoneOffset.UTC);
            return text.contains(":") ? time : time.plus(Duration.ofDays(days));
        } catch (ValueException _) {
            throw ApiError.malformed("'" + text + "' is no time such as 2027-01-31 or 2027-01-31T14:30:00Z");
        }
    }

    private Iterator<List<HistoryQuery.Entry>> entries(Engine engine, HistoryQuery question) {
        try {
            return engine.history(question)
                    .orElseThrow(() -> new ApiError(
                            503, "unavailable", peer.name() + " has its history once its upgrade has ended"));
        } catch (IllegalArgumentException _) {
            throw ApiError.malformed("'after' must be the 'next' of an earlier page");
        }
    }

    private static final class Page implements Search<Page> {
        /** A page of wide rows ends early. */
        private static final int MOST_WEIGHT = 40_000;

        private final Iterator<List<HistoryQuery.Entry>> entries;
        private final @Nullable Rights rights;
        private final int limit;
        private final List<HistoryQuery.Entry> found = new ArrayList<>();
        private long weight;
        private boolean hasMore;

        Page(Iterator<List<HistoryQuery.Entry>> entries, @Nullable Rights rights, int limit) {
            this.entries = entries;
            this.rights = rights;
            this.limit = limit;
        }

        @Override
        public boolean advance() {
            if (hasMore || !entries.hasNext()) {
                return false;
            }
            entries.next().stream()
                    .filter(entry -> entry.map(this::readable).isChange())
                    .forEach(this::add);
            return true;
        }

        @Override
        public Page result() {
            return this;
        }

        private void add(HistoryQuery.Entry entry) {
            hasMore = found.size() >= limit || weight >= MOST_WEIGHT;
            if (!hasMore) {
                found.add(entry);
                weight += readable(entry.before()).weight()
                        + readable(entry.after()).weight();
            }
        }

        private Step.Change readable(Step.Change change) {
            if (rights == null) {
                return change;
            }
            TableRights hers = rights.of(change.table());
            return new Step.Change(hers.narrowed(), change.key(), hers.shown(change.row()));
        }

        private void write(JsonGenerator out) throws IOException {
            out.writeStartObject();
            out.writeArrayFieldStart("history");
            for (HistoryQuery.Entry whole : found) {
                HistoryQuery.Entry entry = whole.map(this::readable);
                out.writeStartObject();
                out.writeStringField("transaction", entry.transaction());
                out.writeStringField("time", MILLISECONDS.format(entry.time()));
                out.writeStringField("user", entry.signature().user());
                out.writeStringField("reason", entry.signature().reason());
                Table table = entry.after().table();
                ReportsInJson.tableAndKey(out, table, entry.after().key());
                ReportsInJson.row(out, "before", table, entry.before().row());
                ReportsInJson.row(out, "after", table, entry.after().row());
                if (entry.movedFrom() instanceof Step.Change old && old.row() != null) {
                    out.writeFieldName("moved_from");
                    ValueJson.writeKey(out, old.table(), old.key());
                }
                if (entry.isReplacement()) {
                    out.writeBooleanField("replacement", true);
                }
                RightsInJson.hidden(
                        out,
                        "hidden_before",
                        rights,
                        whole.before().table(),
                        whole.before().row());
                RightsInJson.hidden(
                        out,
                        "hidden_after",
                        rights,
                        whole.after().table(),
                        whole.after().row());
                out.writeEndObject();
            }
            out.writeEndArray();
            if (hasMore) {
                out.writeStringField("next", found.getLast().cursor());
            }
            out.writeEndObject();
        }
    }
}
