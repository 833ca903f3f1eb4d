package org.crosswalk.host.process;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.model.network.FirstDefaults;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;

/** What {@link Applied} keeps of the definitions that it has replaced, since logs were written and deposited under them. */
record EarlierDefinitions(Map<String, String> entries) {
    /** Before the name of a retired peer's schema. Its log may come back. */
    private static final String RETIRED = "retired ";
    /** Before the names of two peers that have been neighbours, and so may keep each other's logs. */
    private static final String FORMER = "former ";
    /** Before the name of a column whose default has changed. */
    private static final String DEFAULT = "default ";

    /** Whether an entry of that file is one of these, and no file of the definition. */
    static boolean owns(String key) {
        return key.startsWith(RETIRED) || key.startsWith(FORMER) || key.startsWith(DEFAULT);
    }

    /** The same once one definition has replaced another. */
    EarlierDefinitions after(Sources replaced, Sources next) {
        DefinitionChange change = new DefinitionChange(replaced.read(), next.read());
        Map<String, String> all = new HashMap<>(entries);
        for (String peer : change.peers().removed()) {
            all.put(RETIRED + schemaOf(peer), replaced.files().get(schemaOf(peer)));
        }
        Sets.difference(linksOf(change.before()), linksOf(change.after())).forEach(link -> all.put(link, ""));
        List<DefinitionChange> changes = new ArrayList<>(returns(change));
        changes.add(change);
        changes.forEach(each -> each.replacedDefaults()
                .forEach((column, value) -> all.putIfAbsent(
                        DEFAULT + column,
                        HexFormat.of().formatHex(new Encoder().value(value).toBytes()))));
        return new EarlierDefinitions(all);
    }

    /** Why some log would be misread after a change. */
    List<String> dangers(DefinitionChange change) {
        List<String> dangers = new ArrayList<>(change.dangers(firstDefaults()));
        for (DefinitionChange back : returns(change)) {
            back.dangers(firstDefaults())
                    .forEach(danger -> dangers.add(danger + " (the log of a retired peer comes back with its name)"));
        }
        return dangers;
    }

    FirstDefaults firstDefaults() {
        Map<String, Value> changed = new HashMap<>();
        Maps.filterKeys(entries, key -> key.startsWith(DEFAULT))
                .forEach((key, hex) -> changed.put(
                        key.substring(DEFAULT.length()),
                        new Decoder(HexFormat.of().parseHex(hex)).value()));
        return new FirstDefaults(changed);
    }

    /** For each retired peer that a change puts back, the change from its last schema. */
    private List<DefinitionChange> returns(DefinitionChange change) {
        List<DefinitionChange> returns = new ArrayList<>();
        for (String peer : change.peers().added()) {
            String schema = entries.get(RETIRED + schemaOf(peer));
            if (schema != null) {
                Network alone = NetworkReader.read(
                        Map.of(schemaOf(peer), schema, "peers/" + peer + "/peer.toml", "api = \"127.0.0.1:1\""));
                returns.add(new DefinitionChange(alone, change.after()));
            }
        }
        return returns;
    }

    private static Set<String> linksOf(Network network) {
        return network.mappings().stream()
                .filter(mapping -> !mapping.source().equals(mapping.target()))
                .filter(mapping -> network.peer(mapping.source()).link() != null
                        || network.peer(mapping.target()).link() != null)
                .map(mapping -> link(mapping.source(), mapping.target()))
                .collect(Collectors.toSet());
    }

    private static String link(String one, String other) {
        return FORMER + (one.compareTo(other) < 0 ? one + " " + other : other + " " + one);
    }

    private static String schemaOf(String peer) {
        return "peers/" + peer + "/schema.sql";
    }
}
