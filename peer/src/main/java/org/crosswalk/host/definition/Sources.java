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
        visibleFiles(disk)
                .filter(file ->
                        NetworkFolder.holdsMappings(file) || file.matches("peers/[^/]+/(schema\\.sql|peer\\.toml)"))
                .forEach(file -> files.put(file, disk.read(file)));
        return new Sources(files);
    }

    private static Stream<String> visibleFiles(NetworkFolder disk) {
        return Stream.of("peers", "mappings")
                .flatMap(part -> disk.list(part).stream())
                .filter(file -> !NetworkFolder.isHidden(file));
    }

    /** Whether a folder has just these texts, and no other file that {@link NetworkReader} objects to. It parses nothing. */
    public boolean areThoseOf(Path folder) {
        try {
            return equals(of(folder))
                    && visibleFiles(new NetworkFolder(folder))
                            .noneMatch(file -> NetworkFolder.isMisnamedMappings(file) || isOfAnotherPeer(file));
        } catch (Mistake _) {
            return false;
        }
    }

    private boolean isOfAnotherPeer(String file) {
        String[] parts = file.split("/", -1);
        return parts.length > 2 && parts[0].equals("peers") && !files.containsKey("peers/" + parts[1] + "/peer.toml");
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
