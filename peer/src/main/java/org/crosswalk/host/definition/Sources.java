package org.crosswalk.host.definition;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.file.Path;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosswalk.model.network.Network;

/** The texts of a definition, under paths such as {@code peers/north/schema.sql}. */
public record Sources(SortedMap<String, String> files) {
    /** For a folder that {@link NetworkReader} has accepted. */
    public static Sources of(Path folder) {
        NetworkFolder disk = new NetworkFolder(folder);
        SortedMap<String, String> files = new TreeMap<>();
        Stream.of("peers", "mappings")
                .flatMap(part -> disk.list(part).stream())
                .filter(file -> !NetworkFolder.isHidden(file))
                .filter(file ->
                        NetworkFolder.holdsMappings(file) || file.matches("peers/[^/]+/(schema\\.sql|peer\\.toml)"))
                .forEach(file -> files.put(file, disk.read(file)));
        return new Sources(files);
    }

    public Network read() {
        return NetworkReader.read(files);
    }

    public Sources with(Map<String, String> more) {
        SortedMap<String, String> all = new TreeMap<>(files);
        all.putAll(more);
        return new Sources(all);
    }

    public String digest() {
        Hasher hasher = Hashing.sha256().newHasher();
        files.forEach((file, text) ->
                hasher.putString(file, UTF_8).putLong(text.length()).putString(text, UTF_8));
        return hasher.hash().toString();
    }
}
