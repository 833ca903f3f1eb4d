package org.crosswalk.host.definition;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Right;
import org.crosswalk.model.network.Trust;
import org.tomlj.Toml;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseOptions;
import org.tomlj.TomlParseResult;

/** Reads the peer.toml files of one network, in which no address may be used twice. */
final class PeerReader {
    private static final Pattern ADDRESS = Pattern.compile("(?:([\\w.-]+)|\\[([\\p{XDigit}:.]+)]):([0-9]{1,5})");
    private static final String EXAMPLE = "a host and a port in quotes, such as \"127.0.0.1:7001\"";

    private final Set<String> peers;
    private final boolean isProposal;
    private final Statements statements;
    private final StatementParser parser;
    private final Map<Peer.Address, String> taken = new HashMap<>();

    PeerReader(Set<String> peers, boolean isProposal, Statements statements, StatementParser parser) {
        this.statements = statements;
        this.parser = parser;
        this.isProposal = isProposal;
        this.peers = peers;
    }

    Optional<Peer> read(String name, String text, Schema schema, Problems problems) {
        TomlParseResult toml = Toml.parse(text, TomlParseOptions.defaults().withoutSource());
        for (TomlParseError error : toml.errors()) {
            problems.add(new Mistake(error.position().line(), "syntax error: " + error.getMessage()));
        }
        TomlSection file = new TomlSection(toml, "", problems);
        file.allowOnly("api", "link", "may", "trust");
        if (!toml.hasErrors() && !file.keys().contains("api")) {
            problems.add(new Mistake(1, "the key api is missing; it must be " + EXAMPLE));
        }
        Map<String, Peer.Address> addresses = new HashMap<>();
        for (String key : new String[] {"api", "link"}) {
            file.with(key, String.class, EXAMPLE, value -> addresses.put(key, address(value, key, file)));
        }
        Trust trust = file.section("trust")
                .map(new TrustReader(name, schema, peers)::read)
                .orElse(TrustReader.NEUTRAL);
        Map<String, List<Right>> may = file.keys().contains("may") ? rights(name, schema, file) : null;
        return Optional.ofNullable(addresses.get("api"))
                .map(api -> new Peer(
                        name,
                        api,
                        addresses.get("link"),
                        schema.tables(),
                        new Trust(trust.general(), trust.tables(), trust.strictOrder(), may)));
    }

    private Map<String, List<Right>> rights(String name, Schema schema, TomlSection file) {
        Map<String, List<Right>> may = new TreeMap<>();
        file.withEach("may", "a list of rights, such as [\"write exam(grade)\"]", text -> {
            try {
                RightsReader.grants(text, RightsReader.parse(text, statements, parser), name, schema.tables())
                        .forEach(grant -> may.computeIfAbsent(grant.table().name(), _ -> new ArrayList<>())
                                .add(grant.right()));
            } catch (Mistake mistake) {
                throw new Mistake(file.line("may"), RightsReader.describe(text, mistake));
            }
        });
        return may;
    }

    private Peer.Address address(String text, String key, TomlSection file) {
        int line = file.line(key);
        Matcher parts = ADDRESS.matcher(text.strip());
        if (!parts.matches()) {
            throw new Mistake(line, key + " must be " + EXAMPLE);
        }
        int port = Integer.parseInt(parts.group(3));
        if (port < 1 || port > 65_535) {
            throw new Mistake(line, "the port of " + key + " must be 1 to 65535, not " + port);
        }
        String host = parts.group(parts.group(1) == null ? 2 : 1)
                .toLowerCase(Locale.ROOT)
                .intern();
        if (isProposal && key.equals("api") && !isHostOfUrl(host)) {
            throw new Mistake(
                    line,
                    "HTTPS clients cannot call the host " + host
                            + "; give it a name of letters, digits and hyphens between dots, or use its IP address");
        }
        String earlier = taken.putIfAbsent(
                new Peer.Address(host.equals("localhost") ? "127.0.0.1" : host, port),
                file.problems().place(line));
        if (earlier != null) {
            throw new Mistake(line, "duplicate address " + text + ", first used at " + earlier);
        }
        return new Peer.Address(host, port);
    }

    private static boolean isHostOfUrl(String host) {
        try {
            return new URI("https", host, "/", null).getHost() != null;
        } catch (URISyntaxException _) {
            return false;
        }
    }
}
