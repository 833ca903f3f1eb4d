package org.crosswalk.tools.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.tools.shell.Lookup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk why}. */
@Command(
        name = "why",
        description =
                "Follows a row across the peers to the transactions that entered it, and shows what lost and why.")
final class WhyCommand implements Callable<Integer> {
    private static final int MAX_ROWS = 10;

    @Spec
    private CommandSpec spec;

    @Mixin
    private PeerArguments peer;

    @Parameters(index = "2", paramLabel = "TABLE", description = "The table at that peer.")
    private String tableName;

    @Parameters(
            index = "3..*",
            arity = "1..*",
            paramLabel = "COLUMN=VALUE",
            description = "Such as student=7 course=?9f3a1c2d. A row that does not show needs its whole key.")
    private Map<String, String> cells;

    @Override
    public Integer call() throws IOException, InterruptedException {
        RemoteTables remote = peer.tables();
        Table table = remote.table(tableName);
        List<List<Value>> keys = Lookup.keys(remote, table, cells, MAX_ROWS + 1);
        if (keys.isEmpty()) {
            throw new IOException(
                    "no row of " + table.name() + " at " + peer.name()
                            + " has these values; to ask about one that does not show, give just its whole key, with all digits of a placeholder");
        }
        PrintWriter out = spec.commandLine().getOut();
        WhyReport report = new WhyReport(peer.network, peer.name(), out);
        for (List<Value> key : keys.subList(0, Math.min(keys.size(), MAX_ROWS))) {
            report.print(remote.why(table, key));
        }
        if (keys.size() > MAX_ROWS) {
            out.println("These are the first " + MAX_ROWS + " rows; name more columns to see others.");
        }
        return 0;
    }
}
