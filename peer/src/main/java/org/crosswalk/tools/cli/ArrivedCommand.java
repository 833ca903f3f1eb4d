package org.crosswalk.tools.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.crosswalk.host.client.Whereabouts;
import org.crosswalk.host.client.Whereabouts.Place;
import org.crosswalk.host.client.Whereabouts.State;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk arrived}. */
@Command(
        name = "arrived",
        description =
                "Says which registries show a transaction, hold it or are still to get it, and fails until all show it, with no value lost.")
final class ArrivedCommand implements Callable<Integer> {
    /** A registrar who has few tokens cannot ask hundreds of peers, and they would bury the ones that matter. */
    private static final int MAX_BYSTANDERS = 5;

    @Spec
    private CommandSpec spec;

    @Mixin
    private NetworkArgument network;

    @Parameters(index = "1", paramLabel = "TRANSACTION", description = "Its id, as sql, import and why print it.")
    private String transaction;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Map<String, Place> places =
                Whereabouts.of(network.informants(), network.running(), network.originOf(transaction), transaction);
        boolean isUndone = places.values().stream().anyMatch(Place::isUndone);
        boolean namesBystanders = count(places, State.UNREACHABLE_UNCONCERNED) <= MAX_BYSTANDERS;
        List<List<String>> rows = new ArrayList<>(List.of(List.of("registry", "state", "")));
        places.entrySet().stream()
                .filter(place -> place.getValue().state() != State.UNCONCERNED
                        || !place.getValue().detail().isEmpty())
                .filter(place -> namesBystanders || place.getValue().state() != State.UNREACHABLE_UNCONCERNED)
                .sorted(Comparator.comparing(place -> place.getValue().state()))
                .forEach(place -> rows.add(List.of(
                        place.getKey(),
                        words(place.getValue().state(), isUndone),
                        place.getValue().detail())));
        PrintWriter out = spec.commandLine().getOut();
        Columns.print(rows, out);
        long shown = count(places, State.SHOWS);
        long others = count(places, State.UNCONCERNED) + count(places, State.UNREACHABLE_UNCONCERNED);
        boolean hasArrived = shown + others == places.size();
        boolean isLoss = count(places, State.HAS_LOST) + count(places, State.COLLIDES) > 0;
        String failure = isLoss ? "A value has lost" : "It has not arrived everywhere, as far as can be told";
        out.println((hasArrived ? "It has arrived" : failure) + ": shown at " + shown + " of " + places.size()
                + " registries, and not meant for " + others + (isUndone ? ". It has been undone since." : "."));
        return hasArrived ? 0 : 1;
    }

    private static long count(Map<String, Place> places, State state) {
        return places.values().stream().filter(place -> place.state() == state).count();
    }

    private static String words(State state, boolean isUndone) {
        return switch (state) {
            case SHOWS -> isUndone ? "has had it" : "shows it";
            case HAS_LOST -> "has it, but a value lost";
            case COLLIDES -> "shows it, but another row's value lost";
            case HOLDS -> "holds it";
            case IS_TO_GET -> "is still to get it";
            case MAY_GET -> "may still get it";
            case UNREACHABLE -> "cannot be asked";
            case UNREACHABLE_UNCONCERNED -> "cannot be asked, but it is not meant for there";
            case UNCONCERNED -> "it is not meant for there";
        };
    }
}
