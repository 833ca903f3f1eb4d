package org.crosswalk.host.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import org.crosswalk.core.boundary.Conflicts;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.api.Premises;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.Rights;

/** How the explanation of a row looks in JSON. */
final class Explanations {
    private Explanations() {}

    static void premises(JsonGenerator out, Premises premises) throws IOException {
        out.writeStartObject();
        out.writeStringField("mapping", premises.mapping());
        rows(out, premises.rows());
        out.writeEndObject();
    }

    static void conflicts(JsonGenerator out, Table table, Conflicts found) throws IOException {
        out.writeStartObject();
        rows(out, found.rows());
        out.writeNumberField("searched", found.searched());
        if (found.next() != null) {
            out.writeFieldName("next");
            ValueJson.writeKey(out, table, found.next());
        }
        out.writeEndObject();
    }

    static void why(JsonGenerator out, Explanation explanation) throws IOException {
        out.writeStartObject();
        fields(out, explanation);
        out.writeEndObject();
    }

    static void why(JsonGenerator out, RedactedWhy.Result found, Rights rights) throws IOException {
        out.writeStartObject();
        fields(out, found.hers());
        RightsInJson.hidden(
                out, "hidden", rights, found.whole().table(), found.whole().row());
        RightsInJson.writable(out, rights, found.whole().table(), found.whole().row());
        out.writeEndObject();
    }

    private static void fields(JsonGenerator out, Explanation explanation) throws IOException {
        ReportsInJson.tableAndKey(out, explanation.table(), explanation.key());
        ReportsInJson.row(out, explanation.table(), explanation.row());
        sources(out, "existence", explanation.existence());
        out.writeArrayFieldStart("cells");
        for (Explanation.Cell cell : explanation.cells()) {
            out.writeStartObject();
            out.writeStringField("column", cell.column());
            sources(out, "sources", cell.sources());
            out.writeEndObject();
        }
        out.writeEndArray();
    }

    private static void rows(JsonGenerator out, List<Explanation> rows) throws IOException {
        out.writeArrayFieldStart("rows");
        for (Explanation row : rows) {
            why(out, row);
        }
        out.writeEndArray();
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
            out.writeStringField("time", source.time().toString());
            Json.writeStrings(out, "route", source.route());
            out.writeStringField("witness", Witnesses.write(source.witness()));
            ReportsInJson.state(out, source.fate().state());
            if (source.fate().by() != null) {
                out.writeStringField("by", source.fate().by());
            }
            if (source.fate().because() != null) {
                out.writeStringField("because", source.fate().because());
            }
            if (source.isUsed()) {
                out.writeBooleanField("used", true);
            }
            out.writeEndObject();
        }
        out.writeEndArray();
    }
}
