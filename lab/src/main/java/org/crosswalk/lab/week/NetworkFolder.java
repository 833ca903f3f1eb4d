package org.crosswalk.lab.week;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;

/** Writes the consortium as a network folder, and beside it each host's list of peers for {@code up --only}. */
final class NetworkFolder {
    private NetworkFolder() {}

    static void write(Plan plan, Consortium consortium, Path folder) throws IOException {
        for (Campus campus : consortium.campuses()) {
            Path peer = Files.createDirectories(folder.resolve("peers").resolve(campus.name()));
            Files.writeString(peer.resolve("schema.sql"), Schema.of(campus.family(), plan.renumbers()));
            String link = campus.equals(consortium.laptop()) ? "" : "link = \"" + plan.link(campus) + "\"\n";
            Files.writeString(peer.resolve("peer.toml"), "api = \"" + plan.api(campus) + "\"\n" + link);
        }
        for (String host : plan.hosts()) {
            Files.writeString(
                    folder.resolveSibling(host + ".peers"),
                    consortium.campuses().stream()
                            .filter(campus -> plan.host(campus).equals(host))
                            .map(Campus::name)
                            .collect(Collectors.joining(",", "", "\n")));
        }
        Files.writeString(
                Files.createDirectories(folder.resolve("mappings")).resolve("consortium.map"),
                consortium.rules().stream().map(Rule::text).collect(Collectors.joining("\n")));
    }
}
