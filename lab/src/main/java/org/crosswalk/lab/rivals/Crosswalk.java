package org.crosswalk.lab.rivals;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.json.Json;
import org.crosswalk.lab.process.Folders;
import org.crosswalk.lab.process.Machine;
import org.crosswalk.lab.process.Patience;
import org.crosswalk.lab.process.Ports;
import org.crosswalk.model.network.Network;

/** A chain of Crosswalk peers, which talk to each other directly and are used through the HTTP API. */
final class Crosswalk implements Chain.Severable {
    /** The defaults suit a hundred peers on one machine. These suit a few, with the heap that SymmetricDS gets. */
    static final String OPTIONS = "-Xms2g -XX:-UseSerialGC -XX:+UseParallelGC -Dcrosswalk.cacheMiB=1024";

    private static final int RETRY_MS = 10;

    private final List<PeerClient> clients = new ArrayList<>();

    Crosswalk(Yard yard, int peers, String options) throws IOException {
        Map<String, String> files = files(peers);
        Network network = NetworkReader.read(files);
        Path folder = yard.folder.resolve("network");
        Folders.write(folder, files);
        new Issuer(folder, network).ensure(network.peers().keySet());
        for (int peer = 0; peer < peers; peer++) {
            String name = "p" + peer;
            List<String> command = new ArrayList<>(Machine.launcher());
            command.addAll(List.of(
                    "peer",
                    folder.toString(),
                    name,
                    "--data",
                    yard.folder.resolve(name).toString()));
            ProcessBuilder process = new ProcessBuilder(command);
            process.environment().put("CROSSWALK_JAVA_OPTS", options);
            yard.start(name, process);
            clients.add(PeerClient.of(folder, network.peer(name)));
        }
        for (PeerClient client : clients) {
            Patience.await("Crosswalk is ready", () -> client.status().state().equals("ready"));
        }
    }

    @Override
    public void commit(int peer, List<Exam> exams) throws IOException {
        byte[] transaction = Json.bytes(out -> {
            out.writeStartObject();
            out.writeArrayFieldStart("edits");
            for (Exam exam : exams) {
                out.writeStartObject();
                out.writeStringField("op", "insert");
                out.writeStringField("table", "exam");
                out.writeObjectFieldStart("row");
                out.writeNumberField("id", exam.id());
                out.writeNumberField("student", exam.student());
                out.writeStringField("course", exam.course());
                out.writeNumberField(Exam.gradeColumn(peer), exam.grade());
                out.writeEndObject();
                out.writeEndObject();
            }
            out.writeEndArray();
            out.writeEndObject();
        });
        patiently(() -> clients.get(peer).commit(transaction));
    }

    @Override
    public List<List<String>> query(int peer, String sql) throws IOException {
        return patiently(() -> clients.get(peer).query(List.of(sql)))
                .required(0)
                .required("rows")
                .valueStream()
                .map(row -> row.valueStream().map(JsonNode::asText).toList())
                .toList();
    }

    @Override
    public void setFirstLinkDown(boolean down) throws IOException {
        clients.getFirst().setOffline(down);
    }

    private interface Call {
        JsonNode make() throws IOException;
    }

    /** A peer that is past its capacity asks its clients to try again, and the time that takes is counted. */
    private static JsonNode patiently(Call call) throws IOException {
        long deadline = System.nanoTime() + Patience.LIMIT.toNanos();
        while (true) {
            try {
                return call.make();
            } catch (ApiException e) {
                if (!e.code().equals("overloaded") || System.nanoTime() > deadline) {
                    throw e;
                }
            }
            Patience.sleep(RETRY_MS);
        }
    }

    private static Map<String, String> files(int peers) {
        Map<String, String> files = new HashMap<>();
        for (int peer = 0; peer < peers; peer++) {
            files.put("peers/p" + peer + "/schema.sql", Exam.table(Exam.gradeColumn(peer)));
            files.put(
                    "peers/p" + peer + "/peer.toml",
                    "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"\n".formatted(Ports.free(), Ports.free()));
            if (peer > 0) {
                files.put(
                        "mappings/p" + peer + ".map",
                        "mapping to_p%d: %s -> %s.\n".formatted(peer, atom(peer - 1), atom(peer)));
            }
        }
        return files;
    }

    private static String atom(int peer) {
        return "p%d.exam(id: i, student: s, course: c, %s: g)".formatted(peer, Exam.gradeColumn(peer));
    }
}
