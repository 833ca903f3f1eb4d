package org.crosswalk.host.definition;

import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.crosswalk.model.network.Trust;

/** Reads the [trust] part of a peer.toml. Its collections are sorted, so that every process sees one order. */
record TrustReader(String self, Schema schema, Set<String> peers) {
    static final Trust NEUTRAL = new Trust(Trust.Rules.NONE, Map.of(), Set.of());

    Trust read(TomlSection trust) {
        trust.allowOnly("rank", "distrust", "accept_deletes", "strict_order", "tables");
        Map<String, Trust.Rules> tables = new TreeMap<>();
        trust.withSection("tables", all -> {
            for (String key : all.keys()) {
                all.withSection(key, section -> {
                    section.allowOnly("rank", "distrust", "accept_deletes");
                    if (tables.put(table(key, all.line(key)), rules(section)) != null) {
                        throw new Mistake(all.line(key), "duplicate trust policy for table " + key);
                    }
                });
            }
        });
        return new Trust(rules(trust), Collections.unmodifiableMap(tables), names(trust, "strict_order"));
    }

    private Trust.Rules rules(TomlSection section) {
        Map<String, Integer> ranks = new TreeMap<>();
        section.withSection("rank", rank -> {
            for (String key : rank.keys()) {
                rank.with(key, Long.class, "a whole number", value -> {
                    if (value.intValue() != value) {
                        throw new Mistake(rank.line(key), "a rank must lie within 2,147,483,647 of zero");
                    }
                    ranks.put(peer(key, rank.line(key)), value.intValue());
                });
            }
        });
        Set<String> distrust = names(section, "distrust");
        if (distrust.contains(self)) {
            section.problems().add(new Mistake(section.line("distrust"), "peer " + self + " cannot distrust itself"));
        }
        return new Trust.Rules(Collections.unmodifiableMap(ranks), distrust, names(section, "accept_deletes"));
    }

    private Set<String> names(TomlSection section, String key) {
        Set<String> names = new TreeSet<>();
        section.withEachName(key, name -> names.add(peer(name, section.line(key))));
        return names.isEmpty() ? Set.of() : Collections.unmodifiableSet(names);
    }

    private String peer(String name, int line) {
        if (!peers.contains(name)) {
            throw Mistake.unknown(line, "peer", name, "", peers);
        }
        return name.intern();
    }

    private String table(String key, int line) {
        String name = key.toLowerCase(Locale.ROOT);
        if (schema.surelyLacks(name)) {
            throw Mistake.unknown(
                    line, "table", key, " at peer " + self, schema.tables().keySet());
        }
        return name;
    }
}
