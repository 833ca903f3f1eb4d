package org.crosswalk.host.process;

import static java.nio.file.attribute.PosixFilePermissions.fromString;

import com.google.common.collect.Maps;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.definition.Sources;

/** The format of {@link Applied}'s record: a heading with the version, and then Java properties. It is replaced whole or not at all. */
record AppliedFile(Path path) {
    record Contents(Editions editions, EarlierDefinitions past) {
        static Contents first(Sources sources) {
            return new Contents(new Editions(sources, List.of()), new EarlierDefinitions(Map.of()));
        }

        String version() {
            return editions.last().digest() + (editions.steps().isEmpty() ? "" : " " + editions.clock());
        }
    }

    private static final String HEADING = "crosswalk definition, format 1, ";
    private static final String SUM = "sum ";

    /** It reads only the heading. Empty if there is no such file. */
    String version() throws IOException {
        if (!Files.exists(path)) {
            return "";
        }
        try (BufferedReader in = Files.newBufferedReader(path)) {
            String line = in.readLine();
            if (line == null || !line.startsWith("#" + HEADING)) {
                throw new IOException(path + " is damaged, or of another version; it may be deleted");
            }
            return line.substring(1 + HEADING.length());
        }
    }

    /** A file that is not there has a definition without files. */
    Contents read() throws IOException {
        Properties properties = new Properties();
        String text = Files.exists(path) ? Files.readString(path) : "";
        properties.load(new StringReader(text));
        Map<String, String> entries = Maps.fromProperties(properties);
        Sources last = new Sources(
                new TreeMap<>(Maps.filterKeys(entries, key -> !EarlierDefinitions.owns(key) && !Editions.owns(key))));
        if (!text.isEmpty()) {
            requireWhole(last, entries, text);
        }
        return new Contents(
                Editions.read(last, entries),
                new EarlierDefinitions(Maps.filterKeys(entries, EarlierDefinitions::owns)));
    }

    /** A record of format 11 or earlier has only the digest of the files in force. */
    private void requireWhole(Sources last, Map<String, String> entries, String text) throws IOException {
        List<String> heading = text.lines().limit(2).toList();
        if (!text.startsWith("#" + HEADING + last.digest())
                || (heading.getLast().startsWith("#" + SUM)
                        && !heading.getLast().equals("#" + sum(entries)))) {
            throw new IOException(
                    path
                            + " is damaged. Put a good copy in its place: the network's folder and its peers/ have one each, and so has every bundle");
        }
    }

    private static String sum(Map<String, String> entries) {
        return SUM + new Sources(new TreeMap<>(entries)).digest();
    }

    void write(Contents contents) throws IOException {
        Properties all = new Properties();
        all.putAll(contents.editions.last().files());
        all.putAll(contents.editions.entries());
        all.putAll(contents.past.entries());
        writeShared(path, draft -> {
            try (Writer out = Files.newBufferedWriter(draft)) {
                all.store(out, HEADING + contents.version() + "\n" + sum(Maps.fromProperties(all)));
            }
        });
    }

    /** A definition is no secret, and root may write what a service's user has to read. */
    static void writeShared(Path file, PrivateFiles.Content content) throws IOException {
        PrivateFiles.write(file, draft -> {
            content.fill(draft);
            Files.setPosixFilePermissions(draft, fromString("rw-r--r--"));
        });
    }
}
