package org.crosswalk.host.definition;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.model.network.EditionLineBuilder;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.value.Tau;

/** Reads a line of editions, each of which has been checked as a whole. It parses only the files that one changes, and those that rest on them. */
public final class EditionsReader {
    private final Map<String, String> files = new HashMap<>();
    private final Problems problems = new Problems();
    private final NetworkReader reader =
            new NetworkReader(files.keySet(), file -> requireNonNull(files.get(file)), problems, false);
    private final Map<String, Schema> schemas = new HashMap<>();
    private final Map<String, Peer> peers = new HashMap<>();
    private final ListMultimap<String, Mapping> mappingsByFile = ArrayListMultimap.create();
    /** The files of mappings that have named a peer. */
    private final SetMultimap<String, String> filesByPeer = HashMultimap.create();

    private final EditionLineBuilder line = new EditionLineBuilder();

    /** Takes the next edition, as the files that it writes and deletes. The first has no stamp. */
    public void follow(Tau stamp, boolean keepsRows, Map<String, String> written, Set<String> deleted) {
        line.begin(stamp, keepsRows);
        files.keySet().removeAll(deleted);
        files.putAll(written);
        Set<String> names = new TreeSet<>();
        Set<String> ofMappings = new TreeSet<>();
        for (String file : Sets.union(written.keySet(), deleted)) {
            if (NetworkFolder.holdsMappings(file)) {
                ofMappings.add(file);
            } else if (NetworkFolder.peerOf(file) instanceof String name) {
                names.add(name.intern());
                ofMappings.addAll(file.endsWith("/schema.sql") ? filesByPeer.get(name) : Set.of());
            }
        }
        readPeers(names);
        readMappings(ofMappings);
        problems.throwIfAny();
    }

    private void readPeers(Set<String> names) {
        names.stream().map(peers::remove).filter(Objects::nonNull).forEach(line::remove);
        schemas.keySet().removeAll(names);
        Set<String> staying = Sets.filter(names, name -> files.containsKey("peers/" + name + "/peer.toml"));
        schemas.putAll(reader.schemas(staying));
        Map<String, Peer> read = reader.peers(schemas, staying);
        peers.putAll(read);
        read.values().forEach(line::put);
    }

    private void readMappings(Set<String> changed) {
        changed.forEach(file -> mappingsByFile.removeAll(file).forEach(line::remove));
        for (String file : Sets.intersection(changed, files.keySet())) {
            for (Mapping mapping : reader.mappings(schemas, Set.of(file))) {
                line.put(mapping);
                mappingsByFile.put(file, mapping);
                filesByPeer.put(mapping.source(), file);
                filesByPeer.put(mapping.target(), file);
            }
        }
    }

    /** The last edition, with all that it follows. */
    public Network network() {
        return line.build().network();
    }
}
