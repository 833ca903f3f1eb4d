package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.File;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Holds real requests and answers against docs/openapi.yaml. A field that the file does not name is a failure. */
class OpenApiTest extends WithConsortium {
    private static final Set<String> NOT_JSON =
            Set.of("/v1/changes", "/v1/export", "/v1/backup", "/v1/revocations", "/metrics");

    private final Set<String> called = new TreeSet<>(NOT_JSON);
    private JsonNode document;

    @BeforeEach
    void read() throws IOException {
        document = new YAMLMapper().readTree(new File("../docs/openapi.yaml"));
        forbidUnnamedFields(document);
    }

    @Test
    void everyCallIsAsDescribed() throws IOException, InterruptedException {
        String grade = registry.commit("north", "INSERT INTO exam VALUES (1, 'LAW1', 7)");
        String held = registry.commit("north", "INSERT INTO exam VALUES (1, 'ART1', 7)");
        String override = registry.commit("laptop", "UPDATE grade SET grade = 9");
        String key = URLEncoder.encode("{\"student\": 1, \"course\": \"LAW1\"}", UTF_8);

        String witness = get("west", "/v1/why?table=result&key=" + key)
                .at("/existence/0/witness")
                .asText();
        assertThat(get("south", "/v1/premises?mapping=south_to_west&transaction=" + grade + "&witness=" + witness)
                        .path("rows"))
                .hasSize(3);
        assertThat(get("laptop", "/v1/conflicts?table=grade").path("rows")).hasSize(1);
        assertThat(get("west", "/v1/held").path("held")).hasSize(1);
        assertThat(get("north", "/v1/history").path("history")).isNotEmpty();
        assertThat(get("west", "/v1/receipt?transaction=" + held).has("hold")).isTrue();
        send(
                "north",
                "PUT",
                "/v1/attachment",
                "{'sending_lag_seconds': 1, 'arrival_lag_seconds': 2, 'held': 0, 'orphaned': 0, 'problem': null}");
        send("north", "POST", "/v1/attachment/transactions", "[{'id': 'first', 'more': false, 'edits': []}]");
        get("north", "/v1/status");
        get("north", "/v1/health");
        get("north", "/v1/clock");
        checked(
                operation("POST", "/v1/dependents").at("/responses/200"),
                client("west").send("POST", "/v1/dependents", "table=result&mappings=south_to_west".getBytes(UTF_8)));
        get("north", "/v1/network");
        send("laptop", "PUT", "/v1/offline", "{'offline': true}");
        send("laptop", "POST", "/v1/transactions", "{'edits': [{'op': 'undo', 'transaction': '" + override + "'}]}");
        send("south", "POST", "/v1/query", "{'sql': ['SELECT * FROM exam']}");
        callForIds();

        assertThat(document.path("paths").propertyStream().map(path -> path.getKey()))
                .containsExactlyInAnyOrderElementsOf(called);
    }

    @Test
    void pendingRowsAreSeenByTheirQueryAlone() throws IOException {
        String names = "{'sql': ['SELECT name FROM student ORDER BY id']";
        String ada = names + ", 'pending': {'student': [{'key': {'id': 1}, 'row': ";
        assertThat(rows(ada + "{'id': 1, 'name': 'Cy', 'faculty': null}}, {'key': {'id': 2}}]}}"))
                .isEqualTo("[[\"Cy\"]]");
        assertThat(rows(names + "}")).isEqualTo("[[\"Ada\"],[\"Bo\"]]");
        assertThatThrownBy(() -> rows(ada + "{'id': 1}}]}}"))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining("every column");
        assertThatThrownBy(() -> rows(ada + "{'id': 3, 'name': 'Cy', 'faculty': 'Law'}}]}}"))
                .hasMessageContaining("must have its 'key'");
    }

    private void callForIds() throws IOException, InterruptedException {
        registry.close();
        registry = new Registry(scratch.resolve("numbered"), WithNumberedRows.NETWORK);
        registry.ok("offline", "laptop");
        String loser = registry.commit("laptop", "INSERT INTO tally VALUES (1, 1, NULL)");
        registry.commit("campus", "INSERT INTO tally VALUES (1, 2, NULL)");
        registry.ok("online", "laptop");
        registry.ok("wait");
        assertThat(get("campus", "/v1/receipt?transaction=" + loser).has("loss"))
                .isTrue();
        get("campus", "/v1/network");
        send("campus", "POST", "/v1/births", "{'table': 'student', 'keys': [{'id': 1}]}");
        send("campus", "POST", "/v1/ids", "{'table': 'exam', 'column': 'id', 'count': 2}");
        String edits = "{'op': 'expect', 'table': 'student', 'key': {'id': 1}, 'row': null}, "
                + "{'op': 'insert', 'table': 'student', 'row': {'name': 'Ada'}, 'overriding': false}";
        assertThat(send("campus", "POST", "/v1/transactions", "{'edits': [" + edits + "]}")
                        .has("generated"))
                .isTrue();
    }

    private String rows(String query) throws IOException {
        return send("north", "POST", "/v1/query", query).at("/results/0/rows").toString();
    }

    private JsonNode get(String peer, String address) throws IOException {
        return checked(
                operation("GET", address).at("/responses/200"), client(peer).get(address));
    }

    private JsonNode send(String peer, String method, String path, String singleQuoted) throws IOException {
        JsonNode operation = operation(method, path);
        byte[] body = singleQuoted.replace('\'', '"').getBytes(UTF_8);
        checked(operation.path("requestBody"), new ObjectMapper().readTree(body));
        return checked(operation.at("/responses/200"), client(peer).send(method, path, body));
    }

    private JsonNode operation(String method, String address) {
        String path = address.replaceFirst("\\?.*", "");
        called.add(path);
        return document.required("paths").required(path).required(method.toLowerCase(Locale.ROOT));
    }

    private JsonNode checked(JsonNode described, JsonNode value) {
        ObjectNode schema =
                described.requiredAt("/content/application~1json/schema").deepCopy();
        schema.set("components", document.path("components"));
        assertThat(SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                        .getSchema(schema)
                        .validate(value))
                .as("%s", value)
                .isEmpty();
        return value;
    }

    private PeerClient client(String peer) throws IOException {
        return PeerClient.of(registry.folder, registry.network.peer(peer));
    }

    private static void forbidUnnamedFields(JsonNode node) {
        if (node instanceof ObjectNode schema && schema.has("properties")) {
            schema.put("additionalProperties", false);
        }
        node.forEach(OpenApiTest::forbidUnnamedFields);
    }
}
