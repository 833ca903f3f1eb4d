package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.client.StatusSurvey;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.host.process.Removals;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.jspecify.annotations.Nullable;

/**
 * What the running peers have only by the mappings that a change removes or narrows. Each count is a text such as {@code 3 in south.exam}.
 *
 * @param unasked the peers that could not say
 */
record LossCount(List<String> rows, List<String> values, List<String> unasked) {
    private LossCount() {
        this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }

    static LossCount of(Path folder, DefinitionChange change) throws InterruptedException {
        String mappings = String.join(",", Removals.mappings(change));
        ListMultimap<String, String> tables =
                Multimaps.index(mappings.isEmpty() ? List.of() : change.reach(), DefinitionChange::peerOf);
        LossCount all = new LossCount();
        for (LossCount one : StatusSurvey.each(
                        tables.keySet(),
                        peer -> at(folder, change.before().peers().get(peer), tables.get(peer), mappings))
                .values()) {
            all.rows.addAll(one.rows);
            all.values.addAll(one.values);
            all.unasked.addAll(one.unasked);
        }
        return all;
    }

    /** A peer or a table that is new has nothing. */
    private static LossCount at(Path folder, @Nullable Peer peer, List<String> tables, String mappings) {
        LossCount count = new LossCount();
        if (peer != null) {
            try {
                PeerClient client = PeerClient.reach(folder, peer);
                for (Table table : peer.tables().values()) {
                    if (tables.contains(peer.name() + "." + table.name())) {
                        count.add(client, peer.name(), table.title(), mappings);
                    }
                }
            } catch (IOException _) {
                count.unasked.add(peer.name());
            }
        }
        return count;
    }

    private void add(PeerClient client, String peer, String table, String mappings) throws IOException {
        String form = "table=" + URLEncoder.encode(table, UTF_8) + "&mappings=" + URLEncoder.encode(mappings, UTF_8);
        long rowCount = 0;
        long valueCount = 0;
        for (String after = ""; after != null; ) {
            JsonNode stretch = client.send("POST", "/v1/dependents", (form + after).getBytes(UTF_8));
            rowCount += stretch.path("rows").asLong();
            valueCount += stretch.path("values").asLong();
            after = stretch.has("next") ? "&after=" + stretch.path("next").asText() : null;
        }
        if (rowCount > 0) {
            rows.add(rowCount + " in " + peer + "." + table);
        }
        if (valueCount > 0) {
            values.add(valueCount + " in " + peer + "." + table);
        }
    }
}
