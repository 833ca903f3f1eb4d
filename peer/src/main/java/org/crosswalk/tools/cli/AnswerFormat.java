package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.host.client.Answer;
import org.crosswalk.host.csv.SheetWriter;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** The ways in which {@code crosswalk sql} prints an answer. */
enum AnswerFormat {
    TABLE,
    JSON,
    CSV;

    void print(Answer answer, PrintWriter out) throws IOException {
        switch (this) {
            case TABLE -> table(answer, out);
            case JSON -> out.println(new String(Json.bytes(json -> json(answer, json)), UTF_8));
            case CSV -> new SheetWriter(out).write(answer.columns(), answer.rows());
        }
        // A script must not go on to delete the rows that it has failed to save.
        Output.require(out);
    }

    private static void table(Answer answer, PrintWriter out) {
        List<List<String>> lines = new ArrayList<>();
        lines.add(answer.columns());
        lines.add(
                answer.columns().stream().map(name -> "-".repeat(name.length())).toList());
        for (List<Value> row : answer.rows()) {
            lines.add(row.stream()
                    .map(value -> value instanceof Value.Placeholder ? Wording.value(value) : Values.plain(value))
                    .toList());
        }
        Columns.print(lines, out);
        out.println("(" + answer.rows().size() + (answer.rows().size() == 1 ? " row)" : " rows)"));
    }

    private static void json(Answer answer, JsonGenerator out) throws IOException {
        out.writeStartObject();
        Json.writeStrings(out, "columns", answer.columns());
        out.writeArrayFieldStart("rows");
        for (List<Value> row : answer.rows()) {
            out.writeStartArray();
            for (Value value : row) {
                ValueJson.write(out, value);
            }
            out.writeEndArray();
        }
        out.writeEndArray();
        out.writeEndObject();
    }
}
