package org.crosswalk.tools.cli;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosswalk.host.client.Answer;
import org.crosswalk.host.csv.SheetWriter;
import org.crosswalk.model.value.Value;

/** Prints a history page by page. A table has a line for each change of a row, and CSV one for each changed cell. */
final class HistoryReport {
    private static final List<String> WHO = List.of("time", "transaction", "user", "reason");

    private final AnswerFormat format;
    private final PrintWriter out;
    private final SheetWriter sheet;
    private long count;
    private boolean hasBegun;

    HistoryReport(AnswerFormat format, PrintWriter out) {
        this.format = format;
        this.out = out;
        sheet = new SheetWriter(out);
    }

    void print(List<JsonNode> entries) throws IOException {
        switch (format) {
            case TABLE -> table(entries);
            case JSON -> json(entries);
            case CSV -> csv(entries);
        }
        count += entries.size();
        hasBegun = true;
        Output.require(out);
    }

    void end() throws IOException {
        switch (format) {
            case TABLE -> out.println("(" + count + (count == 1 ? " change)" : " changes)"));
            case JSON -> out.println("]}");
            case CSV -> {}
        }
        Output.require(out);
    }

    private void json(List<JsonNode> entries) {
        out.print(hasBegun ? "" : "{\"history\":[");
        out.print(count > 0 && !entries.isEmpty() ? "," : "");
        out.print(entries.stream().map(JsonNode::toString).collect(joining(",")));
    }

    private void table(List<JsonNode> entries) {
        List<List<String>> lines = new ArrayList<>();
        if (count == 0 && !entries.isEmpty()) {
            lines.add(headings("row", "change"));
        }
        for (JsonNode entry : entries) {
            String cells = changedColumns(entry)
                    .filter(column -> !entry.path("key").has(column))
                    .map(column -> sides(entry)
                            .map(row -> Wording.value(row.path(column)))
                            .collect(joining(" -> ", column + " ", "")))
                    .collect(joining(", "));
            lines.add(Stream.concat(
                            WHO.stream().map(field -> entry.path(field).asText("")),
                            Stream.of(Wording.row(entry), kind(entry) + " " + cells))
                    .toList());
        }
        if (!lines.isEmpty()) {
            Columns.print(lines, out);
        }
    }

    private void csv(List<JsonNode> entries) throws IOException {
        if (!hasBegun) {
            sheet.header(headings("row", "change", "column", "before", "after"));
        }
        for (JsonNode entry : entries) {
            for (String column : changedColumns(entry).toList()) {
                List<Value> line = new ArrayList<>();
                WHO.forEach(field -> line.add(Answer.value(entry.path(field))));
                List.of(Wording.row(entry), kind(entry), column).forEach(text -> line.add(new Value.Text(text)));
                List.of("before", "after")
                        .forEach(side -> line.add(Answer.value(entry.path(side).path(column))));
                sheet.row(line);
            }
        }
    }

    private static List<String> headings(String... more) {
        return Stream.concat(WHO.stream(), Stream.of(more)).toList();
    }

    private static String kind(JsonNode entry) {
        if (entry.has("moved_from")) {
            return "new key";
        }
        return entry.path("before").isNull() ? "insert" : entry.path("after").isNull() ? "delete" : "update";
    }

    private static Stream<JsonNode> sides(JsonNode entry) {
        return Stream.of(entry.path("before"), entry.path("after")).filter(JsonNode::isObject);
    }

    private static Stream<String> changedColumns(JsonNode entry) {
        return sides(entry)
                .limit(1)
                .flatMap(JsonNode::propertyStream)
                .map(Map.Entry::getKey)
                .filter(column -> !entry.path("before")
                        .path(column)
                        .equals(entry.path("after").path(column)));
    }
}
