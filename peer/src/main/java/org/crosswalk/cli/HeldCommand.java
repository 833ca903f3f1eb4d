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
@Command(name = "held", description = "Lists the transactions that a peer holds, with the reasons.")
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
        List<List<String>> rows = new ArrayList<>();
        String next = null;
        do {
            JsonNode page = client.held(next, limit - rows.size());
            for (JsonNode hold : page.path("held")) {
                rows.add(List.of(
                        hold.path("transaction").asText(),
                        hold.path("reason").asText(),
                        hold.path("table").asText() + " " + hold.path("key"),
                        hold.path("message").asText()));
            }
            next = page.path("next").textValue();
        } while (next != null && rows.size() < limit);
        PrintWriter out = spec.commandLine().getOut();
        if (rows.isEmpty()) {
            out.println(peer.name() + " holds nothing.");
        } else {
            rows.addFirst(List.of("transaction", "reason", "row", "message"));
            Columns.print(rows, out);
        }
        if (next != null) {
            out.println("There are more; raise --limit to see them.");
        }
        return 0;
    }
}
