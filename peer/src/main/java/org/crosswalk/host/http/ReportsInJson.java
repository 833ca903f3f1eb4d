package org.crosswalk.host.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.crosswalk.host.json.AttachmentReport;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Loss;
import org.crosswalk.model.api.Receipt;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** How what the engine reports looks in JSON. */
final class ReportsInJson {
    private ReportsInJson() {}

    static void event(JsonGenerator out, List<String> transactions, List<Step.Change> changes) throws IOException {
        out.writeStartObject();
        Json.writeStrings(out, "transactions", transactions);
        out.writeArrayFieldStart("changes");
        for (Step.Change change : changes) {
            change(out, change);
        }
        out.writeEndArray();
        out.writeEndObject();
    }

    static void change(JsonGenerator out, Step.Change change) throws IOException {
        out.writeStartObject();
        tableAndKey(out, change.table(), change.key());
        row(out, change.table(), change.row());
        if (change.left() != 0) {
            out.writeStringField("left", Long.toHexString(change.left()));
        }
        if (change.came() != 0) {
            out.writeStringField("came", Long.toHexString(change.came()));
        }
        out.writeEndObject();
    }

    static void held(JsonGenerator out, List<Hold> holds, boolean more) throws IOException {
        out.writeStartObject();
        out.writeArrayFieldStart("held");
        for (Hold hold : holds) {
            hold(out, hold);
        }
        out.writeEndArray();
        if (more) {
            out.writeStringField("next", holds.getLast().cursor());
        }
        out.writeEndObject();
    }

    static void receipt(JsonGenerator out, String transaction, Receipt receipt, @Nullable Rights rights)
            throws IOException {
        out.writeStartObject();
        out.writeStringField("transaction", transaction);
        Loss loss = receipt.loss();
        if (loss != null && loss.isLossOf(transaction)) {
            out.writeStringField("state", "lost");
        } else {
            state(out, receipt.state());
        }
        if (loss != null) {
            loss(out, loss, rights == null || Redaction.isHers(loss, rights));
        }
        if (receipt.hold() != null) {
            out.writeFieldName("hold");
            hold(
                    out,
                    rights == null
                            ? receipt.hold()
                            : Redaction.hold(receipt.hold(), Redaction.isHersByKey(receipt.hold(), rights)));
        }
        removals(out, "deletes_rows_of", "accepts_delete", receipt.deletes());
        removals(out, "clears_values_of", "accepts_null", receipt.nulls());
        flag(out, "removed", receipt.isRemoved());
        flag(out, "undone", receipt.isUndone());
        flag(out, "passing", receipt.isPassing());
        Json.writeStrings(out, "passes_to", List.copyOf(receipt.recipients().keySet()));
        out.writeObjectFieldStart("passes_with");
        for (Map.Entry<String, List<String>> recipient : receipt.recipients().entrySet()) {
            Json.writeStrings(out, recipient.getKey(), recipient.getValue());
        }
        out.writeEndObject();
        out.writeEndObject();
    }

    private static void removals(JsonGenerator out, String owners, String accepted, Receipt.Removals removals)
            throws IOException {
        if (!removals.owners().isEmpty()) {
            Json.writeStrings(out, owners, removals.owners());
        }
        flag(out, accepted, removals.isAccepted());
    }

    private static void flag(JsonGenerator out, String name, boolean isSet) throws IOException {
        if (isSet) {
            out.writeBooleanField(name, true);
        }
    }

    /** A peer whose engine has {@code failed} reports what it last knew. */
    static void status(
            JsonGenerator out,
            Status status,
            @Nullable Ages ages,
            boolean failed,
            boolean isBusy,
            boolean namesRows,
            @Nullable String problem,
            @Nullable AttachmentReport attachment)
            throws IOException {
        out.writeStartObject();
        out.writeStringField("peer", status.peer());
        out.writeStringField("state", failed ? "failed" : status.state());
        if (problem != null) {
            out.writeStringField("problem", problem);
        }
        if (attachment != null) {
            out.writeFieldName("attachment");
            AttachmentReport.JSON.writeValue(out, attachment);
        }
        Json.writeStrings(out, "waiting_for", status.waitingFor());
        out.writeStringField("definition", status.definition());
        Json.writeStrings(out, "behind", status.behind());
        Json.writeStrings(out, "ahead", status.ahead());
        out.writeBooleanField("changing", status.changing());
        out.writeBooleanField("offline", status.offline());
        out.writeNumberField("held", status.held());
        if (ages != null && ages.oldestHold() instanceof Instant time) {
            out.writeStringField("oldest_hold", time.toString());
        }
        out.writeNumberField("placeholders", status.placeholders());
        listed(out, "collisions", status.collisions(), namesRows);
        listed(out, "orphans", status.orphans(), namesRows);
        Json.writeStrings(out, "stopped", status.stopped());
        out.writeNumberField("on_one_disk", status.onOneDisk());
        Json.writeStrings(out, "lost_with", status.lostWith());
        out.writeBooleanField("idle", status.idle() && !failed && !isBusy);
        out.writeNumberField("activity", status.activity());
        out.writeArrayFieldStart("links");
        for (Status.Link link : status.links()) {
            out.writeStartObject();
            out.writeStringField("peer", link.peer());
            out.writeBooleanField("connected", link.connected() && !failed);
            out.writeNumberField("backlog", link.backlog());
            out.writeNumberField("incoming", link.incoming());
            out.writeNumberField("held", link.held());
            if (ages != null && ages.firstInLine().get(link.peer()) instanceof Instant time) {
                out.writeStringField("first_in_line", time.toString());
            }
            out.writeEndObject();
        }
        out.writeEndArray();
        out.writeEndObject();
    }

    private static void listed(JsonGenerator out, String name, Status.Rows listed, boolean namesRows)
            throws IOException {
        out.writeObjectFieldStart(name);
        out.writeNumberField("count", listed.count());
        Json.writeStrings(out, "rows", namesRows ? listed.rows() : List.of());
        out.writeEndObject();
    }

    private static void loss(JsonGenerator out, Loss loss, boolean namesRow) throws IOException {
        out.writeObjectFieldStart("loss");
        tableAndKey(out, loss.table(), namesRow ? loss.key() : List.of());
        out.writeStringField("column", loss.column());
        out.writeStringField("loser", loss.loser().transaction());
        out.writeStringField("winner", loss.loser().fate().by());
        out.writeBooleanField("collision", loss.isCollision());
        out.writeStringField("message", namesRow ? loss.message() : Redaction.message(loss));
        out.writeEndObject();
    }

    private static void hold(JsonGenerator out, Hold hold) throws IOException {
        out.writeStartObject();
        out.writeStringField("transaction", hold.transaction());
        out.writeStringField("reason", hold.reason());
        out.writeStringField("message", hold.message());
        out.writeStringField("lifts_when", hold.liftsWhen());
        tableAndKey(out, hold.table(), hold.key());
        out.writeEndObject();
    }

    static void state(JsonGenerator out, Enum<?> state) throws IOException {
        out.writeStringField("state", state.name().toLowerCase(Locale.ROOT));
    }

    static void tableAndKey(JsonGenerator out, Table table, List<Value> key) throws IOException {
        out.writeStringField("table", table.name());
        out.writeFieldName("key");
        ValueJson.writeKey(out, table, key);
    }

    static void row(JsonGenerator out, Table table, @Nullable List<Value> row) throws IOException {
        row(out, "row", table, row);
    }

    static void row(JsonGenerator out, String field, Table table, @Nullable List<Value> row) throws IOException {
        out.writeFieldName(field);
        if (row == null) {
            out.writeNull();
        } else {
            ValueJson.writeRow(out, table, row);
        }
    }
}
