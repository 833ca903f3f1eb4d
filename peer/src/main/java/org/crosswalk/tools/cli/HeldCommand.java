package org.crosswalk.tools.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.crosswalk.host.client.PeerClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code crosswalk held}. */
@Command(name = "held", description = "Lists the transactions that a peer holds: why, and what would lift each.")
final class HeldCommand implements Callable<Integer> {
    /** The peer reads a page in one turn, in which nobody else is served. */
    private static final int PAGE_HOLDS = 1000;

    @Spec
    private CommandSpec spec;

    @Mixin
    private PeerArguments peer;

    @Option(names = "--limit", paramLabel = "N", description = "Show up to this many. The default is 100.")
    private int limit = 100;

    @Option(names = "--by-cause", description = "Count all holds by what is wrong, the commonest first.")
    private boolean byCause;

    @Override
    public Integer call() throws IOException {
        if (limit < 1) {
            throw new ParameterException(spec.commandLine(), "--limit must be at least 1");
        }
        PrintWriter out = spec.commandLine().getOut();
        PeerClient client = peer.client();
        long count = client.status().held();
        out.println(peer.name() + " holds "
                + (count == 0 ? "nothing." : count + (count == 1 ? " transaction." : " transactions.")));
        if (byCause) {
            printCauses(client, out);
        } else if (forEach(client, limit, hold -> print(hold, out))) {
            out.println("There are more; raise --limit to see them, or count them with --by-cause.");
        }
        return 0;
    }

    private static void print(JsonNode hold, PrintWriter out) {
        Columns.line(
                hold.path("transaction").asText() + " is held as "
                        + hold.path("reason").asText() + ", at " + Wording.row(hold),
                out);
        Columns.line("  why:         " + hold.path("message").asText(), out);
        Columns.line("  lifts when:  " + hold.path("lifts_when").asText(), out);
    }

    private void printCauses(PeerClient client, PrintWriter out) throws IOException {
        Multiset<String> causes = LinkedHashMultiset.create();
        forEach(
                client,
                Integer.MAX_VALUE,
                hold -> causes.add(hold.path("message").asText()));
        Multisets.copyHighestCountFirst(causes).entrySet().stream()
                .limit(limit)
                .forEach(cause -> Columns.line("%7d  %s".formatted(cause.getCount(), cause.getElement()), out));
        if (causes.entrySet().size() > limit) {
            out.println(
                    "These are " + limit + " of " + causes.entrySet().size() + " causes; raise --limit to see more.");
        }
    }

    /** Visits the first so many holds, and returns whether there are more. */
    private static boolean forEach(PeerClient client, int most, Consumer<JsonNode> action) throws IOException {
        String next = null;
        int left = most;
        do {
            JsonNode page = client.held(next, Math.min(left, PAGE_HOLDS));
            page.path("held").forEach(action);
            left -= page.path("held").size();
            next = page.path("next").textValue();
        } while (next != null && left > 0);
        return next != null;
    }
}
