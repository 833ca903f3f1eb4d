package org.crosswalk.tools.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.crosswalk.host.definition.DefinitionException;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.definition.Problem;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.host.process.Applied;
import org.crosswalk.model.network.Network;
import org.crosswalk.tools.postgres.Catalog;
import org.crosswalk.tools.postgres.Database;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk init}. */
@Command(name = "init", description = "Writes a peer's schema.sql from a live PostgreSQL database.")
final class InitCommand implements Callable<Integer> {
    private static final int FIRST_API_PORT = 7001;
    private static final int FIRST_LINK_PORT = 8001;

    @Spec
    private CommandSpec spec;

    @Parameters(index = "0", paramLabel = "NETWORK", description = "The network's folder. It is made if need be.")
    private Path folder;

    @Parameters(index = "1", paramLabel = "PEER", description = "The peer's name.")
    private String peer;

    @Option(
            names = "--postgres",
            required = true,
            paramLabel = "URL",
            description = "postgresql://user@host:port/database. The password comes from PGPASSWORD or ~/.pgpass.")
    private String url;

    @Option(names = "--tables", split = ",", paramLabel = "TABLE", description = "Default: all that have a key.")
    private List<String> tables = List.of();

    @Override
    public Integer call() throws IOException {
        String schemaFile = "peers/" + peer + "/schema.sql";
        String tomlFile = "peers/" + peer + "/peer.toml";
        NetworkReader.requirePeerName(peer);
        String schema = "-- Written by 'crosswalk init'. 'crosswalk check' names what a peer leaves out of it."
                + Catalog.schema(new Database(url, System.getenv()), tables) + "\n";
        Map<String, String> present = Sources.of(folder).files();
        String toml = "api  = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"\n"
                .formatted(unusedPort(FIRST_API_PORT, present), unusedPort(FIRST_LINK_PORT, present));
        List<Problem> omissions = new ArrayList<>();
        Network alone = read(Map.of(schemaFile, schema, tomlFile, toml), omissions);

        Map<String, String> files = new TreeMap<>(Map.of(schemaFile, schema));
        if (!present.containsKey(tomlFile)) {
            files.put(tomlFile, toml);
        }
        String earlier = Objects.requireNonNullElse(present.get(schemaFile), schema);
        PrintWriter out = spec.commandLine().getOut();
        if (!earlier.equals(schema)) {
            Applied.writeFiles(folder, Map.of(schemaFile + ".old", earlier));
            out.println("Kept the earlier schema as " + schemaFile + ".old.");
        }
        Applied.writeFiles(folder, files);
        out.println("Wrote " + String.join(" and ", files.keySet()) + ", with "
                + CheckCommand.count(alone.peer(peer).tables().size(), "table") + ".");
        CheckCommand.listOmissions(out, omissions);
        return 0;
    }

    private static Network read(Map<String, String> files, List<Problem> omissions) {
        try {
            return NetworkReader.read(files, omissions::add);
        } catch (DefinitionException e) {
            throw new IllegalArgumentException(
                    "nothing was written, because " + e.problems().getFirst().cause(), e);
        }
    }

    /** The other peers' files are only searched, since they need not be valid yet. */
    private static int unusedPort(int first, Map<String, String> files) {
        for (int port = first; ; port++) {
            Pattern use = Pattern.compile(":" + port + "\\b");
            if (files.entrySet().stream()
                    .noneMatch(file -> file.getKey().endsWith(".toml")
                            && use.matcher(file.getValue()).find())) {
                return port;
            }
        }
    }
}
