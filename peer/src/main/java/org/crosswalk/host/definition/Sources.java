package org.crosswalk.host.definition;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosswalk.model.network.Network;

/** The texts of a definition, under paths such as {@code peers/north/schema.sql}. */
public record Sources(SortedMap<String, String> files) {
    private static final Pattern OF_A_PEER = Pattern.compile("peers/[^/]+/(schema\\.sql|peer\\.toml)");

    /** For a folder that {@link NetworkReader} has accepted. */
    public static Sources of(Path folder) {
        NetworkFolder disk = new NetworkFolder(folder);
        return of(disk, visibleFiles(disk));
    }

    private static Sources of(NetworkFolder disk, List<String> visible) {
        SortedMap<String, String> files = new TreeMap<>();
        visible.stream()
                .filter(file -> NetworkFolder.holdsMappings(file)
                        || OF_A_PEER.matcher(file).matches())
                .forEach(file -> files.put(file, disk.read(file)));
        return new Sources(files);
    }

    private static List<String> visibleFiles(NetworkFolder disk) {
        return Stream.of("peers", "mappings")
                .flatMap(part -> disk.list(part).stream())
                .filter(file -> !NetworkFolder.isHidden(file))
                .toList();
    }

    /** Whether a folder has just the texts with this digest, and no other file that {@link NetworkReader} objects to. It parses nothing. */
    public static boolean areIn(Path folder, String digest) {
        try {
            NetworkFolder disk = new NetworkFolder(folder);
            List<String> visible = visibleFiles(disk);
            Sources found = of(disk, visible);
            return found.digest().equals(digest)
                    && visible.stream()
                            .noneMatch(file -> NetworkFolder.isMisnamedMappings(file) || found.isOfAnotherPeer(file));
        } catch (Mistake _) {
            return false;
        }
    }

    private boolean isOfAnotherPeer(String file) {
        return NetworkFolder.peerOf(file) instanceof String peer && !files.containsKey("peers/" + peer + "/peer.toml");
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
