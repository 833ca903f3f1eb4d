package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.crosswalk.host.client.HistoryPages;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.tools.shell.Lookup;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk history}. */
@Command(name = "history", description = "Lists who changed which rows, when, from what and why, oldest first.")
final class HistoryCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private PeerArguments peer;

    @Parameters(index = "2", arity = "0..1", paramLabel = "TABLE", description = "Only this table.")
    private @Nullable String tableName;

    @Parameters(
            index = "3..*",
            paramLabel = "COLUMN=VALUE",
            description =
                    "Only rows that had these values before or after. A whole key answers at once; anything else reads the table's history.")
    private Map<String, String> cells = new LinkedHashMap<>();

    @Option(names = "--user", paramLabel = "NAME", description = "Only what this person did at this peer.")
    private @Nullable String user;

    @Option(
            names = "--since",
            paramLabel = "TIME",
            description = "Such as 2027-01-31 or 2027-01-31T14:30:00+01:00. Without an offset it is UTC.")
    private @Nullable String since;

    @Option(names = "--until", paramLabel = "TIME", description = "Up to this time, or to the end of this day.")
    private @Nullable String until;

    @Option(names = "--format", paramLabel = "FORMAT", description = "table (the default), json or csv.")
    private AnswerFormat format = AnswerFormat.TABLE;

    @Override
    public Integer call() throws IOException {
        RemoteTables remote = peer.tables();
        Map<String, String> parameters = new LinkedHashMap<>();
        parameters.compute("user", (_, _) -> user);
        parameters.compute("since", (_, _) -> since);
        parameters.compute("until", (_, _) -> until);
        Predicate<JsonNode> isWanted = _ -> true;
        if (tableName != null) {
            Table table = remote.table(tableName);
            Lookup lookup = Lookup.of(table, cells);
            parameters.put("table", table.name());
            if (lookup.wholeKey() instanceof List<Value> key) {
                parameters.put("key", new String(Json.bytes(json -> ValueJson.writeKey(json, table, key)), UTF_8));
            }
            isWanted = entry -> lookup.matches(entry.path("before")) || lookup.matches(entry.path("after"));
        }
        HistoryReport report = new HistoryReport(format, spec.commandLine().getOut());
        HistoryPages pages = new HistoryPages(remote.client());
        if (tableName != null
                && parameters.containsKey("key")
                && cells.size() == remote.table(tableName).key().size()) {
            report.print(pages.throughEarlierKeys(parameters));
        } else {
            Predicate<JsonNode> filter = isWanted;
            pages.forEach(
                    parameters,
                    page -> report.print(page.stream().filter(filter).toList()));
        }
        report.end();
        return 0;
    }
}
