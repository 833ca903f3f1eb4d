package org.crosswalk.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import org.crosswalk.json.Json;
import org.crosswalk.json.ValueJson;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.protocol.Hold;
import org.crosswalk.protocol.Status;
import org.crosswalk.protocol.Step;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** How what the engine reports looks in JSON. */
final class Answers {
    private Answers() {}

    static void event(JsonGenerator out, List<String> transactions, List<Step.Change> changes) throws IOException {
        out.writeStartObject();
        Json.writeStrings(out, "transactions", transactions);
        out.writeArrayFieldStart("changes");
        for (Step.Change change : changes) {
            out.writeStartObject();
            tableAndKey(out, change.table(), change.key());
            row(out, change.table(), change.row());
            out.writeEndObject();
        }
        out.writeEndArray();
        out.writeEndObject();
    }

    static void held(JsonGenerator out, List<Hold> holds, boolean more) throws IOException {
        out.writeStartObject();
        out.writeArrayFieldStart("held");
        for (Hold hold : holds) {
            out.writeStartObject();
            out.writeStringField("transaction", hold.transaction());
            out.writeStringField("reason", hold.reason());
            out.writeStringField("message", hold.message());
            tableAndKey(out, hold.table(), hold.key());
            out.writeEndObject();
        }
        out.writeEndArray();
        if (more) {
            out.writeStringField("next", holds.getLast().cursor());
        }
        out.writeEndObject();
    }

    static void why(JsonGenerator out, Table table, List<Value> key, Explanation explanation) throws IOException {
        out.writeStartObject();
        tableAndKey(out, table, key);
        row(out, table, explanation.row());
        sources(out, "existence", explanation.existence());
        out.writeArrayFieldStart("cells");
        for (Explanation.Cell cell : explanation.cells()) {
            out.writeStartObject();
            out.writeStringField("column", cell.column());
            sources(out, "sources", cell.sources());
            out.writeEndObject();
        }
        out.writeEndArray();
        out.writeEndObject();
    }

    /** A peer whose engine has {@code failed} reports what it last knew. */
    static void status(JsonGenerator out, Status status, boolean failed, @Nullable String problem) throws IOException {
        out.writeStartObject();
        out.writeStringField("peer", status.peer());
        out.writeStringField("state", failed ? "failed" : status.state());
        if (problem != null) {
            out.writeStringField("problem", problem);
        }
        Json.writeStrings(out, "waiting_for", status.waitingFor());
        Json.writeStrings(out, "behind", status.behind());
        Json.writeStrings(out, "ahead", status.ahead());
        out.writeBooleanField("offline", status.offline());
        out.writeNumberField("held", status.held());
        out.writeNumberField("placeholders", status.placeholders());
        Json.writeStrings(out, "stopped", status.stopped());
        out.writeNumberField("on_one_disk", status.onOneDisk());
        out.writeBooleanField("idle", status.idle() && !failed);
        out.writeNumberField("activity", status.activity());
        out.writeArrayFieldStart("links");
        for (Status.Link link : status.links()) {
            out.writeStartObject();
            out.writeStringField("peer", link.peer());
            out.writeBooleanField("connected", link.connected() && !failed);
            out.writeNumberField("backlog", link.backlog());
            out.writeEndObject();
        }
        out.writeEndArray();
        out.writeEndObject();
    }

    private static void sources(JsonGenerator out, String field, List<Explanation.Source> sources) throws IOException {
        out.writeArrayFieldStart(field);
        for (Explanation.Source source : sources) {
            out.writeStartObject();
            out.writeFieldName("value");
            ValueJson.write(out, source.value());
            out.writeStringField("origin", source.origin());
            out.writeStringField("transaction", source.transaction());
            out.writeStringField("stamp", source.stamp());
            Json.writeStrings(out, "route", source.route());
            out.writeStringField("state", source.state());
            out.writeEndObject();
        }
        out.writeEndArray();
    }

    private static void tableAndKey(JsonGenerator out, Table table, List<Value> key) throws IOException {
        out.writeStringField("table", table.name());
        out.writeFieldName("key");
        ValueJson.writeKey(out, table, key);
    }

    private static void row(JsonGenerator out, Table table, @Nullable List<Value> row) throws IOException {
        out.writeFieldName("row");
        if (row == null) {
            out.writeNull();
        } else {
            ValueJson.writeRow(out, table, row);
        }
    }
}
