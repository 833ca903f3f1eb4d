package org.crosswalk.tools.cli;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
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
    private static final String HIDDEN = "(hidden)";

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
            case TABLE ->
                table(entries.stream().flatMap(HistoryReport::rowByRow).toList());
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
                            .map(side -> isHidden(entry, side, column)
                                    ? HIDDEN
                                    : Wording.value(entry.path(side).path(column)))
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
                        .forEach(side -> line.add(
                                isHidden(entry, side, column)
                                        ? new Value.Text(HIDDEN)
                                        : Answer.value(entry.path(side).path(column))));
                sheet.row(line);
            }
        }
    }

    /** What a key had before a row moved to it was another row's. */
    private static Stream<JsonNode> rowByRow(JsonNode entry) {
        return entry.has("moved_from") && entry.hasNonNull("before")
                ? Stream.<JsonNode>of(
                        entry.<ObjectNode>deepCopy().putNull("after").<ObjectNode>without("moved_from"),
                        entry.<ObjectNode>deepCopy().putNull("before"))
                : Stream.of(entry);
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

    private static Stream<String> sides(JsonNode entry) {
        return Stream.of("before", "after").filter(entry::hasNonNull);
    }

    private static boolean isHidden(JsonNode entry, String side, String column) {
        return entry.path("hidden_" + side).valueStream().map(JsonNode::asText).anyMatch(column::equals);
    }

    private static Stream<String> changedColumns(JsonNode entry) {
        return sides(entry)
                .limit(1)
                .flatMap(side -> entry.path(side).propertyStream())
                .map(Map.Entry::getKey)
                .filter(column -> !entry.path("before")
                        .path(column)
                        .equals(entry.path("after").path(column)));
    }
}
