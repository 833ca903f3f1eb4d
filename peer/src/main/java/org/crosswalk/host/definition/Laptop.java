package org.crosswalk.host.definition;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.jspecify.annotations.Nullable;

/**
 * A laptop for a campus: it has the campus's schema, and every table is mapped both ways.
 *
 * @param filters for some tables, a condition on their columns that a row must meet to go to the laptop
 * @param mayDelete whether the campus accepts the laptop's deletes of its own rows
 * @param may its rights, which without filters also say what it gets. If there are none it may change what it gets, and with null anything
 */
public record Laptop(
        String name,
        Peer campus,
        String api,
        Map<String, String> filters,
        boolean mayDelete,
        @Nullable List<String> may) {
    private static final Pattern LIST =
            Pattern.compile("(?m)^\\[trust].*\\R(?:(?!\\[).*\\R)*?\\s*accept_deletes\\s*=\\s*\\[");
    private static final Pattern SECTION = Pattern.compile("(?m)^\\[trust].*\\R");

    public Laptop(String name, Peer campus, String api, Map<String, String> filters, boolean mayDelete) {
        this(name, campus, api, filters, mayDelete, null);
    }

    /** The files to write, which have been checked together with the others. */
    public Map<String, String> files(Sources sources) {
        NetworkReader.requirePeerName(name);
        if (campus.link() == null) {
            throw new IllegalArgumentException(campus.name() + " has no link address, so a laptop could not reach it");
        }
        LaptopMappings mappings = new LaptopMappings(campus, name, filters, grants());
        String home = "peers/" + campus.name() + "/";
        Map<String, String> files = new HashMap<>();
        files.put(
                "peers/" + name + "/schema.sql", requireNonNull(sources.files().get(home + "schema.sql")));
        files.put("peers/" + name + "/peer.toml", """
                # A laptop has no link address: it dials %s.
                api = "%s"
                %s
                [trust]
                accept_deletes = ["%1$s"]
                """.formatted(
                        campus.name(), api, may == null ? "" : inToml(mappings.rights())));
        files.put("mappings/laptops/" + name + ".map", mappings.text());
        if (files.keySet().stream().anyMatch(file -> sources.files().containsKey(file))) {
            throw new IllegalArgumentException("the network has files for " + name + " already; choose another name");
        }
        if (mayDelete) {
            files.put(
                    home + "peer.toml", accepting(requireNonNull(sources.files().get(home + "peer.toml"))));
        }
        Network network = sources.with(files).read();
        if (mayDelete
                && !network.peer(campus.name())
                        .trust()
                        .general()
                        .acceptDeletes()
                        .contains(name)) {
            throw new IllegalArgumentException("could not add " + name + " to accept_deletes in " + home + "peer.toml");
        }
        return files;
    }

    /** The tables of which it would get every row, although it needs only the parents of its own rows. */
    public List<String> wholeParents() {
        return new LaptopMappings(campus, name, filters, grants())
                .wholeParents().stream().map(Table::name).sorted().toList();
    }

    private List<Grant> grants() {
        List<Grant> grants = new ArrayList<>();
        for (String text : may == null ? List.<String>of() : may) {
            try {
                grants.addAll(RightsReader.grants(text, campus.name(), campus.tables()));
            } catch (Mistake mistake) {
                throw new IllegalArgumentException(
                        "nothing was written, because of " + RightsReader.describe(text, mistake), mistake);
            }
        }
        return grants;
    }

    private String inToml(List<String> rights) {
        return rights.stream()
                .map(right -> "  \""
                        + CharMatcher.anyOf("\r\n")
                                .replaceFrom(right, ' ')
                                .replace("\\", "\\\\")
                                .replace("\"", "\\\"") + "\",\n")
                .collect(Collectors.joining(
                        "",
                        "\n# What " + campus.name()
                                + " lets it change, by the copy of this file that it runs from.\nmay = [\n",
                        "]\n"));
    }

    /** Keeps the file's comments and layout, which writing it anew would lose. */
    private String accepting(String toml) {
        Matcher list = LIST.matcher(toml);
        if (list.find()) {
            return new StringBuilder(toml)
                    .insert(list.end(), "\"" + name + "\", ")
                    .toString();
        }
        String line = "accept_deletes = [\"" + name + "\"]\n";
        Matcher section = SECTION.matcher(toml);
        return section.find()
                ? new StringBuilder(toml).insert(section.end(), line).toString()
                : toml.stripTrailing() + "\n\n[trust]\n" + line;
    }
}
