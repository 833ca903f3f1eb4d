package org.crosswalk.tools.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.crosswalk.host.client.Trail;

/** What {@code crosswalk why} prints about a row at {@code peer}: its values, and then the way of each. */
record WhyReport(NetworkArgument network, String peer, PrintWriter out) {
    private static final String ROW = "(the row)";
    private static final Set<String> BEATEN = Set.of("lost", "overridden");

    void print(JsonNode explanation) {
        List<List<String>> lines =
                new ArrayList<>(List.of(List.of("  column", "value", "state", "entered in", "at", "")));
        forEachSource(
                explanation,
                (column, source) -> lines.add(List.of(
                        "  " + column,
                        column.equals(ROW) ? "" : Wording.value(source.path("value")),
                        source.path("state").asText(),
                        source.path("transaction").asText(),
                        source.path("time").asText(),
                        source.path("because").asText())));
        String state = !explanation.path("row").isNull()
                ? " shows "
                : lines.size() > 1 ? " does not show " : " has no trace of ";
        Columns.line(peer + state + Wording.row(explanation), out);
        if (lines.size() > 1) {
            Columns.print(lines, out);
        }
        for (Trail trail : Trail.behind(explanation, network.informants(), network.running())) {
            out.println();
            Columns.line(trail.transaction() + " came here", out);
            trail.hops().forEach(this::print);
        }
        out.println();
    }

    private void print(Trail.Hop hop) {
        Columns.line("  from " + hop.peer() + ", by mapping " + hop.mapping(), out);
        if (hop.problem() != null) {
            Columns.line("    " + hop.problem(), out);
            return;
        }
        List<List<String>> lines = new ArrayList<>();
        for (JsonNode row : hop.rows()) {
            int first = lines.size();
            forEachSource(row, (column, source) -> {
                if (source.has("used") || BEATEN.contains(source.path("state").asText())) {
                    lines.add(List.of(
                            lines.size() == first ? "    " + Wording.row(row) : "",
                            column.equals(ROW) ? ROW : column + " = " + Wording.value(source.path("value")),
                            source.path("transaction").asText(),
                            source.has("because")
                                    ? source.path("state").asText() + " there: "
                                            + source.path("because").asText()
                                    : source.path("state").asText().equals("removed") ? "as it then was" : ""));
                }
            });
            if (lines.size() == first) {
                lines.add(List.of("    " + Wording.row(row), "(as it then was)", "", ""));
            }
        }
        Columns.print(lines, out);
    }

    private static void forEachSource(JsonNode explanation, BiConsumer<String, JsonNode> action) {
        explanation.path("existence").forEach(source -> action.accept(ROW, source));
        for (JsonNode cell : explanation.path("cells")) {
            cell.path("sources")
                    .forEach(source -> action.accept(cell.path("column").asText(), source));
        }
    }
}
