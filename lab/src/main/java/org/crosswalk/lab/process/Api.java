package org.crosswalk.lab.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.host.client.Addresses;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** One peer's HTTP API, in the types that an engine has, so that both can be judged by the same code. */
public final class Api {
    private final Peer peer;
    private final PeerClient client;
    private final String token;

    Api(Path network, Peer peer) throws IOException {
        this.peer = peer;
        this.client = PeerClient.of(network, peer).withTimeout(Patience.LIMIT);
        this.token = Credentials.of(network, peer.name()).token();
    }

    public Peer peer() {
        return peer;
    }

    /** A 409 is {@code Refused} and a 503 is {@code Unavailable}. Any other failure is thrown. */
    public Outcome commit(@Nullable String id, List<Edit> edits) throws IOException {
        try {
            JsonNode answer = client.commit(ApiJson.transaction(id, edits));
            return new Outcome.Committed(
                    answer.required("transaction").asText(),
                    answer.required("stamp").asText());
        } catch (ApiException e) {
            return switch (e.status()) {
                case 409 -> new Outcome.Refused(e.code(), String.valueOf(e.getMessage()));
                case 503 -> new Outcome.Unavailable(e.code(), String.valueOf(e.getMessage()));
                default -> throw e;
            };
        }
    }

    /** Every table, from one snapshot. */
    public Tables read() throws IOException {
        List<Table> all = List.copyOf(peer.tables().values());
        JsonNode results = client.query(
                all.stream().map(table -> "SELECT * FROM " + table.name()).toList());
        Tables tables = new Tables(peer);
        for (int i = 0; i < all.size(); i++) {
            Table table = all.get(i);
            JsonNode rows = results.required(i).required("rows");
            for (JsonNode cells : rows) {
                List<Value> row = ApiJson.row(table, cells);
                tables.apply(List.of(new Step.Change(table, Constraints.project(row, table.key()), row)));
            }
            if (tables.rows(table.name()).size() != rows.size()) {
                throw new AssertionError(peer.name() + "." + table.name() + " has two rows with one key: " + rows);
            }
        }
        return tables;
    }

    public List<List<Value>> query(String sql) throws IOException {
        List<List<Value>> rows = new ArrayList<>();
        for (JsonNode cells : client.query(List.of(sql)).required(0).required("rows")) {
            List<Value> row = new ArrayList<>();
            for (JsonNode cell : cells) {
                row.add(ApiJson.value(cell));
            }
            rows.add(row);
        }
        return rows;
    }

    public List<Hold> held(int pageSize) throws IOException {
        List<Hold> held = new ArrayList<>();
        String next = null;
        do {
            JsonNode page = client.held(next, pageSize);
            for (JsonNode hold : page.required("held")) {
                held.add(ApiJson.hold(peer, hold));
            }
            next = page.path("next").textValue();
        } while (next != null);
        return held;
    }

    public Status status() throws IOException {
        return client.status();
    }

    public JsonNode why(Table table, List<Value> key) throws IOException {
        return client.why(table.name(), new String(Json.bytes(out -> ValueJson.writeKey(out, table, key)), UTF_8));
    }

    void saveBackup(Path file) throws IOException {
        try (InputStream backup = client.backup()) {
            Files.copy(backup, file, StandardCopyOption.REPLACE_EXISTING);
        }
    }

    public void setOffline(boolean offline) throws IOException {
        client.setOffline(offline);
    }

    HttpRequest.Builder changes() {
        return HttpRequest.newBuilder(Addresses.apiUri(peer).resolve("/v1/changes"))
                .header("Authorization", "Bearer " + token);
    }
}
