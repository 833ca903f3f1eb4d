package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Calls a peer with a person's token. JSON is written with single quotes, both ways, and an answer starts with its status. */
record Clerk(HttpClient http, URI api, String token) {
    private static final ObjectMapper JSON = new ObjectMapper();

    String call(String method, String path, String body) throws IOException, InterruptedException {
        HttpResponse<String> answer = http.send(
                request(path).method(method, BodyPublishers.ofString(body)).build(), BodyHandlers.ofString());
        return answer.statusCode() + " " + answer.body().replace('"', '\'');
    }

    String get(String path) throws IOException, InterruptedException {
        return call("GET", path, "");
    }

    String query(String sql) throws IOException, InterruptedException {
        return call("POST", "/v1/query", JSON.writeValueAsString(Map.of("sql", List.of(sql))));
    }

    String rows(String sql) throws IOException, InterruptedException {
        String answer = query(sql);
        assertThat(answer).startsWith("200");
        return answer.replaceFirst(".*'rows':(.*)}]}", "$1");
    }

    String why(String table, String key) throws IOException, InterruptedException {
        String parameters = "table=" + table + "&key=" + URLEncoder.encode(key.replace('\'', '"'), UTF_8);
        String answer = get("/v1/why?" + parameters);
        assertThat(call("POST", "/v1/why", parameters)).isEqualTo(answer);
        return answer;
    }

    String commit(String body) throws IOException, InterruptedException {
        return call("POST", "/v1/transactions", body.replace('\'', '"'));
    }

    String edit(String... edits) throws IOException, InterruptedException {
        return commit("{'edits': [" + String.join(", ", edits) + "]}");
    }

    /** With an empty id it starts from now. */
    HttpResponse<Stream<String>> stream(String lastEventId) throws IOException, InterruptedException {
        return http.send(
                request("/v1/changes").header("Last-Event-ID", lastEventId).build(), BodyHandlers.ofLines());
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(api.resolve(path)).header("Authorization", "Bearer " + token);
    }
}
