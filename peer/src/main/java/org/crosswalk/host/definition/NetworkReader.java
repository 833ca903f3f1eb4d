package org.crosswalk.host.definition;

import com.google.common.collect.Sets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.crosswalk.host.definition.syntax.DefinitionParser;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;

/** Reads and checks a whole network: schemas, then peer.toml files, then mappings. */
public final class NetworkReader {
    private static final Pattern PEER_NAME = Pattern.compile("[a-z][a-z0-9_]*");

    private final Set<String> files;
    private final UnaryOperator<String> contents;
    private final Problems problems;
    private final Statements statements = new Statements();
    private final StatementParser parser;
    private final StatementParser parserOfRights = new StatementParser(false);
    private final boolean isProposal;
    private final Map<String, Schema> byText = new HashMap<>();
    private final Interner shared = new Interner();

    NetworkReader(Set<String> files, UnaryOperator<String> contents, Problems problems, boolean isProposal) {
        this.files = Sets.filter(files, file -> !NetworkFolder.isHidden(file));
        this.contents = contents;
        this.problems = problems;
        this.isProposal = isProposal;
        parser = new StatementParser(isProposal);
    }

    /**
     * Reads the network in a folder.
     *
     * @throws DefinitionException with every problem that it has
     */
    public static Network read(Path folder) {
        return read(folder, false, _ -> {});
    }

    /** As {@link #read(Path)}, but refuses sizes of types that would not be kept, and hosts that clients cannot call. A definition in force may have those. */
    public static Network readProposal(Path folder) {
        return readProposal(folder, _ -> {});
    }

    /** The same, and tells what the peers leave out of their PostgreSQL schemas. */
    public static Network readProposal(Path folder, Consumer<Problem> omitted) {
        return read(folder, true, omitted);
    }

    private static Network read(Path folder, boolean isProposal, Consumer<Problem> omitted) {
        Problems problems = new Problems();
        if (!Files.isDirectory(folder)) {
            problems.in(folder.toString()).add(new Mistake(1, "there is no such folder"));
            problems.throwIfAny();
        }
        NetworkFolder disk = new NetworkFolder(folder);
        Set<String> files = new TreeSet<>();
        for (String subfolder : List.of("peers", "mappings")) {
            problems.in(subfolder).attempt(() -> files.addAll(disk.list(subfolder)));
        }
        return new NetworkReader(files, disk::read, problems, isProposal).network(omitted);
    }

    /**
     * Reads a network from texts under paths such as {@code peers/north/schema.sql}.
     *
     * @throws DefinitionException with every problem that it has
     */
    public static Network read(Map<String, String> filesByRelativePath) {
        return read(filesByRelativePath, _ -> {});
    }

    /** The same, and tells what the peers leave out of their PostgreSQL schemas. */
    public static Network read(Map<String, String> filesByRelativePath, Consumer<Problem> omitted) {
        UnaryOperator<String> contents = file -> Objects.requireNonNull(filesByRelativePath.get(file));
        return new NetworkReader(new TreeSet<>(filesByRelativePath.keySet()), contents, new Problems(), false)
                .network(omitted);
    }

    public static void requirePeerName(String name) {
        if (!PEER_NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("a peer's name must match " + PEER_NAME);
        }
    }

    private Network network(Consumer<Problem> omitted) {
        Map<String, Schema> schemas = schemas(peerNames());
        SortedMap<String, Peer> peers = peers(schemas, schemas.keySet());
        List<Mapping> mappings = mappings(schemas, files);
        problems.throwIfAny();
        Network network = new Network(Collections.unmodifiableSortedMap(peers), mappings);
        peers.forEach((name, peer) ->
                problems.in("peers/" + name + "/peer.toml").attempt(() -> LaptopLimits.check(peer, network)));
        problems.throwIfAny();
        problems.omissions().forEach(omitted);
        return network;
    }

    SortedMap<String, Peer> peers(Map<String, Schema> schemas, Set<String> names) {
        SortedMap<String, Peer> peers = new TreeMap<>();
        PeerReader reader = new PeerReader(schemas.keySet(), isProposal, statements, parserOfRights);
        for (String name : names) {
            String file = "peers/" + name + "/peer.toml";
            withText(
                    file,
                    text -> reader.read(name, text, Objects.requireNonNull(schemas.get(name)), problems.in(file))
                            .ifPresent(peer -> peers.put(name, peer)));
        }
        return peers;
    }

    private Set<String> peerNames() {
        Set<String> names = new TreeSet<>();
        for (String file : files) {
            String[] parts = file.split("/", -1);
            if (parts.length > 2
                    && parts[0].equals("peers")
                    && names.add(parts[1].intern())
                    && (!PEER_NAME.matcher(parts[1]).matches() || parts[1].length() > Lexemes.MAX_NAME_LENGTH)) {
                problems.in("peers/" + parts[1])
                        .add(new Mistake(
                                1,
                                "a peer's name must match " + PEER_NAME + " and have at most " + Lexemes.MAX_NAME_LENGTH
                                        + " characters"));
            }
        }
        if (names.isEmpty()) {
            problems.in("peers")
                    .add(new Mistake(
                            1, "there are no peers; each needs peers/NAME/schema.sql and peers/NAME/peer.toml"));
        }
        return names;
    }

    /** Peers with the same text share one schema, unless it has mistakes, which each file reports for itself. */
    Map<String, Schema> schemas(Set<String> names) {
        Map<String, Schema> schemas = new TreeMap<>();
        for (String name : names) {
            String file = "peers/" + name + "/schema.sql";
            schemas.put(name, Schema.MISSING);
            withText(file, text -> {
                int before = problems.count();
                Schema schema = Objects.requireNonNullElseGet(
                        byText.get(text), () -> SchemaReader.read(text, statements, parser, problems.in(file)));
                schemas.put(name, schema);
                if (problems.count() == before) {
                    byText.putIfAbsent(text, schema);
                }
            });
        }
        return schemas;
    }

    List<Mapping> mappings(Map<String, Schema> schemas, Set<String> among) {
        List<Mapping> mappings = new ArrayList<>();
        Map<String, String> places = new HashMap<>();
        for (String file :
                among.stream().filter(NetworkFolder::isMisnamedMappings).toList()) {
            problems.in(file)
                    .add(new Mistake(
                            1,
                            "an editor seems to have added .txt; end the name in .map to use the"
                                    + " file, or in anything else to leave it out"));
        }
        for (String file : among.stream().filter(NetworkFolder::holdsMappings).toList()) {
            Problems here = problems.in(file);
            withText(
                    file,
                    text -> statements.ofMappings(text, here, statement -> {
                        DefinitionParser.MappingContext tree = parser.parse(statement, DefinitionParser::mapping);
                        String name = Lexemes.spelling(tree.label());
                        String earlier =
                                places.putIfAbsent(name.toLowerCase(Locale.ROOT), here.place(Lexemes.line(tree)));
                        if (earlier != null) {
                            here.add(new Mistake(tree, "duplicate mapping " + name + ", first defined at " + earlier));
                        }
                        mappings.add(MappingReader.read(tree, schemas, here, shared));
                    }));
        }
        mappings.sort(Comparator.comparing(Mapping::name));
        return List.copyOf(mappings);
    }

    private void withText(String file, Consumer<String> reader) {
        problems.in(file).attempt(() -> {
            if (!files.contains(file)) {
                throw new Mistake(1, "the file is missing; each peer needs a schema.sql and a peer.toml");
            }
            String text = contents.apply(file);
            NetworkFolder.checkSize(text.length());
            // Editors add a byte order mark and their own line ends, and neither may change what a file means.
            reader.accept((text.startsWith("\uFEFF") ? text.substring(1) : text)
                    .replace("\r\n", "\n")
                    .replace('\r', '\n'));
        });
    }
}
