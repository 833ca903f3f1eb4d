package org.crosswalk.host.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.host.client.Addresses;
import org.crosswalk.host.client.TablesInForce;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.host.definition.CheckReader;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.rights.TableRights;
import org.jspecify.annotations.Nullable;

/** {@code GET /v1/network}: this peer's tables, the graph of the mappings, and what the caller's token allows. */
record NetworkEndpoint(Network network, Peer peer, Keyring keyring) implements ApiRoute.Endpoint {
    @Override
    public CompletableFuture<Reply> answer(Request request) {
        request.allowParameters();
        Rights rights = request.rights();
        boolean mayWrite = rights == null
                ? Router.access(keyring, request.headers()) == Keyring.Access.WRITE
                : rights.tables().values().stream().anyMatch(TableRights::writesAny);
        return CompletableFuture.completedFuture(Reply.json(200, out -> write(out, mayWrite, rights)));
    }

    private void write(JsonGenerator out, boolean mayWrite, @Nullable Rights rights) throws IOException {
        out.writeStartObject();
        out.writeStringField("peer", peer.name());
        out.writeBooleanField("may_write", mayWrite);
        if (rights != null) {
            out.writeStringField("user", rights.user());
        } else {
            out.writeStringField("people", keyring.digestOfPeople());
        }
        Json.writeStrings(
                out,
                "deletes_accepted_by",
                network.peers().values().stream()
                        .filter(this::acceptsDeletes)
                        .map(Peer::name)
                        .toList());
        out.writeStringField("schema", TablesInForce.digest(peer));
        out.writeArrayFieldStart("tables");
        for (Table table : peer.tables().values()) {
            if (reads(rights, table, table.key())) {
                table(out, table, rights);
            }
        }
        out.writeEndArray();
        Json.writeStrings(out, "peers", List.copyOf(network.peers().keySet()));
        out.writeObjectFieldStart("apis");
        for (Peer other : network.peers().values()) {
            out.writeStringField(other.name(), Addresses.apiUri(other).toString());
        }
        out.writeEndObject();
        out.writeArrayFieldStart("mappings");
        for (Mapping mapping : network.mappings()) {
            out.writeStartObject();
            out.writeStringField("name", mapping.name());
            out.writeStringField("source", mapping.source());
            out.writeStringField("target", mapping.target());
            Json.writeStrings(out, "reads", tableNames(mapping.body()));
            Json.writeStrings(out, "writes", tableNames(mapping.head()));
            out.writeEndObject();
        }
        out.writeEndArray();
        out.writeEndObject();
    }

    private boolean acceptsDeletes(Peer other) {
        return Stream.concat(Stream.of(other.trust().general()), other.trust().tables().values().stream())
                .anyMatch(rules -> rules.acceptDeletes().contains(peer.name()));
    }

    private void table(JsonGenerator out, Table table, @Nullable Rights rights) throws IOException {
        out.writeStartObject();
        out.writeStringField("name", table.name());
        if (rights != null) {
            out.writeBooleanField("may_write", rights.of(table).writesAny());
            out.writeBooleanField("may_insert", table.key().stream().allMatch(rights.of(table)::writes));
            out.writeBooleanField(
                    "may_delete", IntStream.range(0, table.columns().size()).allMatch(rights.of(table)::writes));
        }
        Json.writeStrings(out, "key", columnNames(table, table.key()));
        out.writeArrayFieldStart("uniques");
        for (List<Integer> unique : table.uniques()) {
            if (reads(rights, table, unique)) {
                out.writeArray(columnNames(table, unique).toArray(String[]::new), 0, unique.size());
            }
        }
        out.writeEndArray();
        out.writeArrayFieldStart("foreign_keys");
        for (Table.ForeignKey reference : table.foreignKeys()) {
            Table parent = Objects.requireNonNull(peer.tables().get(reference.parent()));
            if (reads(rights, table, reference.columns()) && reads(rights, parent, reference.parentColumns())) {
                foreignKey(out, table, parent, reference);
            }
        }
        out.writeEndArray();
        out.writeArrayFieldStart("checks");
        for (Table.Check check : table.checks()) {
            if (reads(rights, table, check.condition().slots())) {
                out.writeStartObject();
                out.writeStringField("text", check.text());
                out.writeStringField("digest", CheckReader.digest(check));
                Json.writeStrings(
                        out, "columns", columnNames(table, check.condition().slots()));
                out.writeEndObject();
            }
        }
        out.writeEndArray();
        out.writeArrayFieldStart("columns");
        for (Table.Column column : (rights == null ? table : rights.of(table).narrowed()).columns()) {
            out.writeStartObject();
            out.writeStringField("name", column.name());
            out.writeStringField("type", column.type().toString());
            out.writeBooleanField("not_null", column.notNull());
            if (rights != null) {
                out.writeBooleanField("may_write", rights.of(table).writes(table.position(column.name())));
            }
            out.writeFieldName("default");
            ValueJson.write(out, column.defaultValue());
            Table.Generator generator = table.generators().get(table.position(column.name()));
            if (generator != null) {
                out.writeStringField("generated", generator.name().toLowerCase(Locale.ROOT));
            }
            out.writeEndObject();
        }
        out.writeEndArray();
        out.writeEndObject();
    }

    private static boolean reads(@Nullable Rights rights, Table table, List<Integer> columns) {
        return rights == null || rights.of(table).readable().containsAll(columns);
    }

    private static void foreignKey(JsonGenerator out, Table child, Table parent, Table.ForeignKey reference)
            throws IOException {
        out.writeStartObject();
        Json.writeStrings(out, "columns", columnNames(child, reference.columns()));
        out.writeStringField("parent", parent.name());
        Json.writeStrings(out, "parent_columns", columnNames(parent, reference.parentColumns()));
        out.writeStringField("on_delete", reference.onDelete().name().toLowerCase(Locale.ROOT));
        out.writeStringField("on_update", reference.onUpdate().name().toLowerCase(Locale.ROOT));
        out.writeEndObject();
    }

    private static List<String> columnNames(Table table, List<Integer> positions) {
        return positions.stream().map(i -> table.columns().get(i).name()).toList();
    }

    private static List<String> tableNames(List<Mapping.Atom> atoms) {
        return atoms.stream().map(atom -> atom.table().name()).distinct().toList();
    }
}
