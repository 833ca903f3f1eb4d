package org.crosswalk.host.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.crosswalk.host.definition.CheckReader;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;

/** A client's folder may be older or newer than what its peer runs. So whoever needs to know the tables asks the peer. */
public final class TablesInForce {
    /** As {@code /v1/network} has them, by name. */
    private final Map<String, JsonNode> described;

    private TablesInForce(JsonNode tables) {
        described = Maps.uniqueIndex(tables, table -> table.path("name").asText());
    }

    /** The folder's tables if the peer runs just those. Otherwise as much of the peer's as the token may read. */
    public static RemoteTables of(RemoteTables remote) throws IOException {
        Peer peer = remote.peer();
        JsonNode running = remote.client().get("/v1/network");
        if (running.path("schema").asText().equals(digest(peer))) {
            return remote;
        }
        TablesInForce inForce = new TablesInForce(running.path("tables"));
        SequencedMap<String, Table> tables =
                new LinkedHashMap<>(Maps.transformValues(inForce.described, inForce::table));
        // A peer that is still to be upgraded gives no digest, and describes no CHECK.
        if (!running.has("schema") && tables.values().stream().allMatch(table -> hasColumnsOf(table, peer))) {
            return remote;
        }
        return new RemoteTables(
                new Peer(peer.name(), peer.api(), peer.link(), tables, peer.trust()),
                remote.client(),
                remote.patience(),
                remote.reason());
    }

    /** Differs if a client would have to treat the peers' tables differently. */
    public static String digest(Peer peer) {
        Hasher hasher = Hashing.sha256().newHasher();
        for (Table table : peer.tables().values()) {
            hasher.putUnencodedChars(List.of(
                            table.name(),
                            table.columns(),
                            table.key(),
                            table.uniques(),
                            table.foreignKeys(),
                            Lists.transform(table.checks(), Table.Check::text),
                            new TreeMap<>(table.generators()))
                    .toString());
        }
        return hasher.hash().toString();
    }

    private static boolean hasColumnsOf(Table table, Peer peer) {
        return peer.tables().get(table.name()) instanceof Table known
                && known.columns().stream()
                        .map(column ->
                                new Table.Column(column.name(), column.type(), column.notNull(), column.defaultValue()))
                        .toList()
                        .containsAll(table.columns());
    }

    private Table table(JsonNode table) {
        List<Table.Column> columns = new ArrayList<>();
        Map<Integer, Table.Generator> generators = new TreeMap<>();
        for (JsonNode column : table.path("columns")) {
            if (column.has("generated")) {
                generators.put(columns.size(), Table.Generator.valueOf(constant(column.path("generated"))));
            }
            Type type = Type.parse(column.path("type").asText());
            columns.add(new Table.Column(
                    column.path("name").asText(),
                    type,
                    column.path("not_null").asBoolean(),
                    type.fit(Answer.value(column.path("default")))));
        }
        return new Table(
                table.path("name").asText(),
                columns,
                positions(table, table.path("key")),
                table.path("uniques")
                        .valueStream()
                        .map(unique -> positions(table, unique))
                        .toList(),
                table.path("foreign_keys")
                        .valueStream()
                        .map(key -> foreignKey(table, key))
                        .toList(),
                table.path("checks")
                        .valueStream()
                        .flatMap(check -> CheckReader.read(
                                check.path("text").asText(),
                                check.path("digest").asText(),
                                positions(table, check.path("columns")),
                                columns)
                                .stream())
                        .toList(),
                List.of(),
                generators);
    }

    private Table.ForeignKey foreignKey(JsonNode child, JsonNode key) {
        String parent = key.path("parent").asText();
        return new Table.ForeignKey(
                positions(child, key.path("columns")),
                parent,
                positions(requireNonNull(described.get(parent)), key.path("parent_columns")),
                Table.Action.valueOf(constant(key.path("on_delete"))),
                Table.Action.valueOf(constant(key.path("on_update"))));
    }

    private static List<Integer> positions(JsonNode table, JsonNode names) {
        List<JsonNode> all = table.path("columns")
                .valueStream()
                .map(column -> column.path("name"))
                .toList();
        return names.valueStream().map(all::indexOf).toList();
    }

    private static String constant(JsonNode word) {
        return word.asText().toUpperCase(Locale.ROOT);
    }
}
