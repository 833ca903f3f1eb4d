package org.crosswalk.host.client;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** An edit as the API takes it. */
public final class EditJson {
    private EditJson() {}

    public static void write(JsonGenerator out, Edit edit) throws IOException {
        out.writeStartObject();
        if (edit instanceof Edit.OfRow ofRow) {
            out.writeStringField("table", ofRow.table().name());
        }
        switch (edit) {
            case Edit.Insert(var table, var cells) -> {
                out.writeStringField("op", "insert");
                if (!table.overriddenIds(cells).isEmpty()) {
                    out.writeBooleanField("overriding", true);
                }
                ValueJson.writeCells(out, "row", table, cells);
            }
            case Edit.Upsert(var table, var cells) -> {
                out.writeStringField("op", "upsert");
                ValueJson.writeCells(out, "row", table, cells);
            }
            case Edit.Update(var table, var key, var cells) -> {
                out.writeStringField("op", "update");
                writeKey(out, table, key);
                ValueJson.writeCells(out, "set", table, cells);
            }
            case Edit.Delete(var table, var key, var isOnlyExpected) -> {
                out.writeStringField("op", "delete");
                if (isOnlyExpected) {
                    out.writeBooleanField("only_expected", true);
                }
                writeKey(out, table, key);
            }
            case Edit.Expect(var table, var key, var cells, var orMerge, var recognisedBy, long birth) -> {
                out.writeStringField("table", table.name());
                out.writeStringField("op", "expect");
                if (orMerge) {
                    out.writeBooleanField("or_merge", true);
                }
                writeKey(out, table, key);
                if (birth != 0) {
                    out.writeStringField("birth", Long.toHexString(birth));
                }
                if (recognisedBy != null) {
                    ValueJson.writeCells(out, "recognised_by", table, recognisedBy);
                }
                if (cells == null) {
                    out.writeNullField("row");
                } else {
                    ValueJson.writeCells(out, "row", table, cells);
                }
            }
            case Edit.Reason _, Edit.Terms _ -> throw new IllegalArgumentException("that stands beside the edits");
            case Edit.Author _ -> throw new IllegalArgumentException("only a peer tells whose a request is");
            case Edit.Arrival _ -> throw new IllegalArgumentException("only a peer tells when a request arrived");
            case Edit.Undo(var transaction, var table, var key) -> {
                out.writeStringField("op", "undo");
                out.writeStringField("transaction", transaction);
                if (table != null) {
                    out.writeStringField("table", table.name());
                    writeKey(out, table, key);
                }
            }
        }
        out.writeEndObject();
    }

    private static void writeKey(JsonGenerator out, Table table, List<Value> key) throws IOException {
        out.writeFieldName("key");
        ValueJson.writeKey(out, table, key);
    }
}
