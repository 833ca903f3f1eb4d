package org.crosswalk.host.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.host.client.Informants;
import org.crosswalk.host.json.Json;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.api.Premises;
import org.crosswalk.model.api.Receipt;
import org.crosswalk.model.api.Search;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** Gives the API's answers from the engines of a simulated network. No virtual time passes. */
public record EngineInformants(Cluster cluster) implements Informants {
    private static final ObjectMapper JSON = new ObjectMapper();

    @Override
    public synchronized JsonNode receipt(String peer, String transaction, List<String> with) throws IOException {
        Receipt receipt = finish(engine(peer)
                        .receipt(
                                id(transaction),
                                with.stream().map(EngineInformants::id).toList()))
                .orElseThrow(() -> new IOException(peer + " has lost " + transaction));
        return JSON.readTree(Json.bytes(out -> ReportsInJson.receipt(out, transaction, receipt, null)));
    }

    @Override
    public synchronized JsonNode premises(String peer, String transaction, String name, String witness)
            throws IOException {
        Mapping mapping = cluster.host(peer).network().mappings().stream()
                .filter(known -> known.name().equals(name))
                .findFirst()
                .orElseThrow();
        Premises premises = finish(engine(peer).premises(id(transaction), mapping, Witnesses.read(witness)));
        return JSON.readTree(Json.bytes(out -> Explanations.premises(out, premises)));
    }

    public JsonNode why(String peer, Table table, List<Value> key) throws IOException {
        Explanation row = engine(peer).why(table, key);
        return JSON.readTree(Json.bytes(out -> Explanations.why(out, row)));
    }

    public boolean answers(Host host) {
        return host.isUp() && !host.isPaused() && host.engine().status().state().equals("ready");
    }

    private Engine engine(String peer) throws IOException {
        if (!answers(cluster.host(peer))) {
            throw new IOException(peer + " does not answer");
        }
        return cluster.host(peer).engine();
    }

    private static TransactionId id(String text) {
        return TransactionId.parse(text).orElseThrow();
    }

    private static <T> T finish(Search<T> search) {
        while (search.advance()) {}
        return search.result();
    }
}
