package org.crosswalk.host.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.crosswalk.core.admission.OldScales;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;

/**
 * A source computes only present values by a new formula. A peer that holds an update shows the value before it, which it can put on the new
 * scale only in the simplest case. So any other change waits until that hold has lifted.
 */
final class HeldRegrades {
    private HeldRegrades() {}

    /** Fails with a message for the user if a peer would be left with a value on the old scale, or with none. */
    static void requireNone(Path folder, DefinitionChange change, Consumer<String> warnings) {
        for (NewValues.Rescaled column : NewValues.rescaled(change)) {
            NewValues.Place place = column.place();
            String title = String.join(
                    ".",
                    place.peer(),
                    place.tableIn(change.before()).title(),
                    place.in(change.before()).name());
            try {
                List<Value> held = heldIn(column, folder, change.before());
                if (!held.isEmpty() && !(column.isInTheHead() && canAllBeConverted(held, place, change))) {
                    throw new IllegalArgumentException(
                            ("nothing was changed, since %1$s holds an update of %2$s, and could not show the value before it by the new formula of"
                                            + " mapping %3$s. 'crosswalk held' lists what %1$s holds. Have that corrected or undone, and apply again")
                                    .formatted(place.peer(), title, column.mapping()));
                }
            } catch (IOException _) {
                warnings.accept(
                        "%s could not be asked whether it holds an update of %s. Until such a hold lifts, that cell may be empty or on the old scale."
                                .formatted(place.peer(), title));
            }
        }
    }

    private static boolean canAllBeConverted(List<Value> held, NewValues.Place place, DefinitionChange change) {
        Network next = change.after()
                .after(
                        change.before(),
                        Edition.newStampAfter(change.before().since().clock()),
                        false);
        Atlas atlas = Atlas.of(next);
        return held.stream()
                .allMatch(value ->
                        OldScales.convertsBehind(atlas, place.peer(), place.tableIn(next), place.column(), value));
    }

    private static List<Value> heldIn(NewValues.Rescaled column, Path folder, Network network) throws IOException {
        NewValues.Place place = column.place();
        PeerClient client = PeerClient.reach(folder, network.peer(place.peer()));
        Table.Column asked = place.in(network);
        String form = "table=" + URLEncoder.encode(place.tableIn(network).title(), UTF_8) + "&mappings="
                + URLEncoder.encode(column.mapping(), UTF_8);
        List<Value> values = new ArrayList<>();
        for (String after = client.status().held() == 0 ? null : ""; after != null; ) {
            JsonNode stretch = client.send("POST", "/v1/dependents", (form + after).getBytes(UTF_8));
            for (JsonNode value : stretch.path("held").path(asked.name())) {
                try (JsonParser in = value.traverse()) {
                    in.nextToken();
                    values.add(ValueJson.read(in, asked.type(), Type::fitOrKeep));
                }
            }
            after = stretch.has("next") ? "&after=" + stretch.path("next").asText() : null;
        }
        return values;
    }
}
