package org.crosswalk.tools.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.host.definition.DefinitionException;
import org.crosswalk.host.definition.Laptop;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.host.process.Applied;
import org.crosswalk.host.process.Bundle;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk laptop}. */
@Command(name = "laptop", description = "Adds a laptop for a campus: its schema, mappings both ways and credentials.")
final class LaptopCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private NetworkArgument network;

    @Parameters(index = "1", paramLabel = "CAMPUS", description = "The peer that it dials.")
    private String campus;

    @Parameters(index = "2", paramLabel = "NAME", description = "The laptop's name.")
    private String name;

    @Option(
            names = "--where",
            paramLabel = "TABLE:CONDITION",
            description =
                    "Send it only the rows that meet the condition, their children, and the parents that those refer to. It can change only those.")
    private List<String> where = List.of();

    @Option(
            names = "--may",
            arity = "1..*",
            paramLabel = "RIGHT",
            description =
                    "Such as \"write exam(grade) where course = 'L101'\". Without --where, it gets only what its rights name.")
    private List<String> may = List.of();

    @Option(
            names = "--whole",
            paramLabel = "TABLE",
            description = "Agree that it gets every row of this table of parents, whose rows refer to each other.")
    private List<String> whole = List.of();

    @Option(names = "--may-delete", description = "Let it delete rows that were entered at the campus.")
    private boolean mayDelete;

    @Option(
            names = "--api",
            paramLabel = "HOST:PORT",
            description = "Default: a loopback port that the network does not use.")
    private @Nullable String api;

    @Option(names = "--bundle", paramLabel = "FOLDER", description = "Also make the network folder for its machine.")
    private @Nullable Path bundle;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path folder = network.folder;
        PrintWriter out = spec.commandLine().getOut();
        Applied applied = new Applied(folder);
        if (!Files.isDirectory(folder)) {
            network.read();
        }
        boolean wasInForce = applied.exclusively(() -> add(applied, out));
        boolean isTakenUp =
                !wasInForce || UptakeWatch.await(applied, network.read().peers().keySet(), out);
        out.println("Start it with: crosswalk up %s --data DIR --only %s"
                .formatted(bundle == null ? folder : bundle, name));
        return isTakenUp ? 0 : 1;
    }

    /** Returns whether a definition was in force before. */
    private boolean add(Applied applied, PrintWriter out) throws IOException {
        Path folder = network.folder;
        Laptop laptop = new Laptop(
                name,
                network.peer(campus),
                api == null ? unusedAddress() : api,
                filters(),
                mayDelete,
                where.isEmpty() && may.isEmpty() ? null : may);
        Sources before = Sources.of(folder);
        if (applied.digest().isEmpty() && applied.hasAnyRun(network.read())) {
            applied.update(before);
        }
        boolean isInForce = !applied.digest().isEmpty();
        if (isInForce && !applied.digest().equals(before.digest())) {
            throw new IllegalArgumentException(
                    folder + " has edits that are not in force; run 'crosswalk apply' first");
        }
        if (bundle != null) {
            Bundle.requireRoom(bundle);
        }
        Map<String, String> files = filesOf(laptop, before);
        requireAgreed(laptop.wholeParents());
        Sources after = before.with(files);
        Network next = after.read();
        if (isInForce) {
            applied.requireSafe(new DefinitionChange(network.read(), next));
        }
        Issuer issuer = new Issuer(folder, next);
        if (issuer.hasRevoked(name)) {
            throw new IllegalArgumentException(
                    "nothing was written, because an earlier peer named " + name + " was revoked; choose another name");
        }
        issuer.ensure(List.of(name));
        Applied.writeFiles(folder, files);
        out.println(
                "Wrote " + String.join(", ", files.keySet().stream().sorted().toList()) + " and secrets/" + name + ".");
        applied.update(after);
        if (bundle != null) {
            Bundle.write(folder, name, bundle);
        }
        return isInForce;
    }

    /** A mistake is in the arguments, so naming a line of a file that is never written would not help. */
    private static Map<String, String> filesOf(Laptop laptop, Sources network) {
        try {
            return laptop.files(network);
        } catch (DefinitionException e) {
            throw new IllegalArgumentException(
                    "nothing was written, because --where or --api is wrong: "
                            + e.problems().getFirst().cause(),
                    e);
        }
    }

    private void requireAgreed(List<String> wholeParents) {
        if (!wholeParents.stream().allMatch(table -> whole.stream().anyMatch(table::equalsIgnoreCase))) {
            throw new IllegalArgumentException(
                    ("nothing was written, because %s would get every row of %s: where parents refer to each other, no filter can pick the needed ones."
                                    + " If it may have them all, add --whole %s. Otherwise use --may without --where, which leaves out such a reference if it may be NULL")
                            .formatted(
                                    name, String.join(" and ", wholeParents), String.join(" --whole ", wholeParents)));
        }
    }

    private Map<String, String> filters() {
        Map<String, String> filters = new LinkedHashMap<>();
        for (String filter : where) {
            String[] parts = filter.split(":", 2);
            if (parts.length < 2 || filters.put(parts[0].strip().toLowerCase(Locale.ROOT), parts[1]) != null) {
                throw new IllegalArgumentException("give --where once for a table, as in \"exam: course LIKE 'LAW%'\"");
            }
        }
        return filters;
    }

    private String unusedAddress() {
        Set<Integer> used = network.read().peers().values().stream()
                .flatMap(peer -> Stream.of(peer.api(), peer.link()).filter(Objects::nonNull))
                .map(Peer.Address::port)
                .collect(Collectors.toSet());
        int port = network.peer(campus).api().port();
        while (used.contains(port)) {
            port++;
        }
        return "127.0.0.1:" + port;
    }
}
