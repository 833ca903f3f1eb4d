package org.crosswalk.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.crosswalk.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code crosswalk held}. */
@Command(name = "held", description = "Lists the transactions that a peer holds: why, and what would lift each.")
final class HeldCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private PeerArguments peer;

    @Option(names = "--limit", paramLabel = "N", description = "Show up to this many. The default is 100.")
    private int limit = 100;

    @Override
    public Integer call() throws IOException {
        PeerClient client = peer.client();
        List<JsonNode> holds = new ArrayList<>();
        String next = null;
        do {
            JsonNode page = client.held(next, limit - holds.size());
            page.path("held").forEach(holds::add);
            next = page.path("next").textValue();
        } while (next != null && holds.size() < limit);
        PrintWriter out = spec.commandLine().getOut();
        if (holds.isEmpty()) {
            out.println(peer.name() + " holds nothing.");
        }
        for (JsonNode hold : holds) {
            Columns.line(
                    hold.path("transaction").asText() + " is held as "
                            + hold.path("reason").asText() + ", at " + Words.row(hold),
                    out);
            Columns.line("  why:         " + hold.path("message").asText(), out);
            Columns.line("  lifts when:  " + hold.path("lifts_when").asText(), out);
        }
        if (next != null) {
            out.println("There are more; raise --limit to see them.");
        }
        return 0;
    }
}
