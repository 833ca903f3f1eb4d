package org.crosswalk.lab.scenario;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * What an old release made of a scenario, at each point up to the first sentence that it fell short of.
 *
 * @param text the scenario as it was then
 * @param passed how many sentences came before that one
 */
record Recording(String name, List<String> text, int passed, List<Point> points) {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String ENDING = ".json.gz";

    /**
     * The network at rest, before a sentence.
     *
     * @param isWhole whether all peers are ready and connected
     * @param disks of each peer, keys and values in turn
     * @param answers the id and the stamp of each transaction that has a name
     * @param placeholders for each peer, those that have a name in the scenario
     */
    record Point(
            int sentence,
            long nowMs,
            boolean isWhole,
            Set<String> up,
            Set<String> frozen,
            Map<String, List<byte[]>> disks,
            Map<String, List<byte[]>> backups,
            Map<String, List<String>> answers,
            Map<String, Map<String, List<Long>>> placeholders,
            Contents contents) {}

    static Path fileOf(Path folder, String name) {
        return folder.resolve(name + ENDING);
    }

    static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(ENDING))
                    .sorted()
                    .toList();
        }
    }

    static Recording read(Path file) throws IOException {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
            return JSON.readValue(in, Recording.class);
        }
    }

    void write(Path file) throws IOException {
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
            JSON.writeValue(out, this);
        }
    }
}
