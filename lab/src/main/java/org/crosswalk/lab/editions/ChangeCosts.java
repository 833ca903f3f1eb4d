package org.crosswalk.lab.editions;

import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosswalk.core.meaning.Concern;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.host.definition.Laptop;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.lab.costs.Bench;
import org.crosswalk.lab.costs.Costs;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Changes grading week's network around its first campus, and counts who does what. */
public final class ChangeCosts {
    private static final String CAMPUS = "c000";
    private static final String MAPPINGS = "mappings/consortium.map";

    private final Bench bench;
    private final TreeMap<String, String> files;
    private Network network;

    public ChangeCosts(Bench bench, Network network, Sources sources) {
        this.bench = bench;
        this.network = network;
        files = new TreeMap<>(sources.files());
    }

    public void run() {
        bench.peersThatWroteRows();
        copy("ada", 28_500, Map.of(), true);
        apply("add a laptop that may delete, told only to its campus", false, Set.of(CAMPUS, "ada"));
        copy("bob", 28_501, Map.of("student", "faculty = 'Law'"), false);
        apply("add a laptop with a filter, told to all", false, null);
        files.keySet().removeIf(name -> name.contains("/bob"));
        apply("retire that with --keep-rows", true, null);
        copy("aaa", 28_502, Map.of(), false);
        edit("peers/aaa/peer.toml", _ -> "api = \"127.0.0.1:28502\"\nlink = \"127.0.0.1:28503\"\n");
        apply("add a campus", false, null);
        edit(
                "peers/" + CAMPUS + "/schema.sql",
                text -> text.replace("taken_on DATE NOT NULL,", "taken_on DATE NOT NULL, room TEXT,"));
        apply("add a column", false, null);
        Matcher found = Pattern.compile("(?s)mapping " + CAMPUS + "_grades_to_c.*?\\)\\.\\n")
                .matcher(Objects.requireNonNull(files.get(MAPPINGS)));
        String grades = found.results().findFirst().orElseThrow().group();
        edit(MAPPINGS, text -> text.replace(grades, ""));
        apply("remove a mapping with --drop-rows", false, null);
        edit(MAPPINGS, text -> text + grades.replace("_grades_", "_marks_"));
        apply("add a mapping", false, null);
        edit(MAPPINGS, text -> text.replace(grades.replace("_grades_", "_marks_"), ""));
        apply("remove it with --keep-rows", true, null);
        edit("peers/" + CAMPUS + "/peer.toml", text -> text + "rank = { c001 = 5 }\n");
        apply("rank a campus", false, null);
        edit("peers/" + CAMPUS + "/peer.toml", text -> text + "distrust = [\"c003\"]\n");
        apply("distrust a campus", false, null);
    }

    private void copy(String name, int port, Map<String, String> filters, boolean mayDelete) {
        files.putAll(new Laptop(name, network.peer(CAMPUS), "127.0.0.1:" + port, filters, mayDelete)
                .files(new Sources(files)));
    }

    private void edit(String file, UnaryOperator<String> change) {
        String changed = change.apply(Objects.requireNonNull(files.get(file)));
        if (changed.equals(files.put(file, changed))) {
            throw new AssertionError(file + " is as it was");
        }
    }

    private void apply(String what, boolean keepsRows, @Nullable Set<String> told) {
        bench.skip(1_000);
        Tau stamp = Tau.stamp(Tau.clockAt(Editions.EPOCH_MS + bench.nowMs()), Tau.EDITIONS);
        Network before = network;
        network = NetworkReader.read(files).after(before, stamp, keepsRows);
        bench.redefine(network, told == null ? network.peers().keySet() : told);
        long concerned = network.peers().keySet().stream()
                .filter(name -> before.peers().containsKey(name))
                .filter(name -> !new Concern(plan(before, name), plan(network, name))
                        .speakers()
                        .isEmpty())
                .count();
        System.out.println(
                what + ": " + concerned + " peers step speakers, " + bench.peersThatWroteRows() + " write rows, "
                        + bench.costs().of(Costs.Count.SHOWN_CHANGES) + " visible changes; " + bench.report(1));
    }

    private static Plan plan(Network edition, String peer) {
        return new Plan(edition, peer, new byte[32], new byte[32]);
    }
}
