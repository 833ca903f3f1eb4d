package org.crosswalk.lab.regrades;

import com.google.common.base.Splitter;
import com.google.common.graph.EndpointPair;
import com.google.common.graph.Graph;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.MutableGraph;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.lab.regrades.Deed.Kind;

/**
 * What befalls an exam that peer {@code a} has entered.
 *
 * @param links such as {@code a<->b, b->c}
 * @param isParent whether a foreign key refers to the exam
 * @param withIds the peers whose key is an id of their own, and not the number
 */
record Story(String links, Trust trust, boolean isParent, List<String> withIds, List<Deed> deeds) {
    static final String HOME = "a";
    static final String EXAMINER = "b";

    enum Trust {
        PLAIN,
        /** All rank the examiner above the rest. */
        RANKED,
        /** All accept each other's deletes. */
        ACCEPTING
    }

    private static final int DEEDS = 14;
    private static final List<String> LINKS = List.of(
            "a<->b",
            "a<->b, b<->c",
            "a<->b, a<->c",
            "a<->b, a->c, b->d",
            "a->b, b->c, c->a",
            "a<->b, b<->c, c<->a",
            "a<->b, b<->c, c<->a, a<->d",
            "a<->b, b<->c, c<->d, d<->b",
            "a<->b, b<->c, c<->d, d<->a");
    private static final List<List<String>> WITH_IDS =
            List.of(List.of(), List.of(), List.of("b", "d"), List.of("a", "c"), List.of("a", "b", "c", "d"));
    private static final List<Kind> KINDS = List.of(
            Kind.REGRADE,
            Kind.REGRADE,
            Kind.REGRADE,
            Kind.CLEAR,
            Kind.CLEAR,
            Kind.UNDO,
            Kind.UNDO,
            Kind.UNDO,
            Kind.RENUMBER,
            Kind.DELETE,
            Kind.VISIT,
            Kind.LEAVE);

    static Story drawn(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Story story = new Story(
                pick(LINKS, random),
                pick(List.of(Trust.values()), random),
                random.nextBoolean(),
                pick(WITH_IDS, random),
                new ArrayList<>());
        List<Deed> undoable = new ArrayList<>();
        Set<String> away = new HashSet<>();
        while (story.deeds.size() < DEEDS) {
            String peer = pick(story.peers(), random);
            Deed deed = new Deed(peer, pick(KINDS, random), 10 + story.deeds.size());
            if (deed.kind() == Kind.UNDO) {
                undoable.reversed().stream()
                        .filter(own -> own.peer().equals(peer))
                        .findFirst()
                        .ifPresent(last -> {
                            undoable.remove(last);
                            story.deeds.add(last.undo());
                        });
            } else if (deed.kind() == Kind.LEAVE) {
                story.deeds.add(
                        !away.remove(peer) && away.add(peer) ? deed : new Deed(peer, Kind.RETURN, deed.number()));
            } else if (deed.kind() == Kind.VISIT && story.hosts().contains(peer)) {
                story.deeds.add(deed);
            } else if (deed.writesTheGrade()
                    || (peer.equals(HOME)
                            ? deed.kind() != Kind.VISIT
                            : deed.kind() == Kind.DELETE && story.trust != Trust.ACCEPTING)) {
                undoable.add(deed);
                story.deeds.add(deed);
            }
        }
        return story;
    }

    private static <T> T pick(List<T> choices, SplittableRandom random) {
        return choices.get(random.nextInt(choices.size()));
    }

    Graph<String> graph() {
        MutableGraph<String> graph = GraphBuilder.directed().build();
        for (String link : Splitter.on(", ").split(links)) {
            List<String> ends = Splitter.onPattern("<?->").splitToList(link);
            graph.putEdge(ends.getFirst(), ends.getLast());
            if (link.contains("<")) {
                graph.putEdge(ends.getLast(), ends.getFirst());
            }
        }
        return graph;
    }

    /** The peers that get the exam from its home, while it visits them. */
    Set<String> hosts() {
        return graph().successors(HOME);
    }

    List<String> peers() {
        return List.copyOf(graph().nodes());
    }

    /** The opening sentences of a scenario. */
    List<String> setting() {
        List<String> lines = new ArrayList<>(List.of("peer " + HOME
                + ": CREATE TABLE visit (student INTEGER, campus TEXT, PRIMARY KEY (student, campus));"));
        for (String peer : peers()) {
            lines.add("peer " + peer
                    + (withIds.contains(peer)
                            ? ": CREATE TABLE exam (no INTEGER NOT NULL UNIQUE, grade INTEGER, student INTEGER, id INTEGER PRIMARY KEY);"
                            : ": CREATE TABLE exam (no INTEGER PRIMARY KEY, grade INTEGER, student INTEGER);"));
        }
        if (isParent) {
            lines.add("peers " + String.join(", ", peers())
                    + ": CREATE TABLE appeal (exam INTEGER PRIMARY KEY REFERENCES exam);");
        }
        for (EndpointPair<String> link : graph().edges()) {
            lines.add(
                    "mapping %1$s_%2$s: %1$s.exam(no: n, grade: g, student: s)%3$s -> %2$s.exam(no: n, grade: g, student: s%4$s)."
                            .formatted(
                                    link.source(),
                                    link.target(),
                                    link.source().equals(HOME)
                                            ? ", %s.visit(student: s, campus: '%s')".formatted(HOME, link.target())
                                            : "",
                                    withIds.contains(link.target()) ? ", id: i" : ""));
        }

        for (String peer : trust == Trust.PLAIN ? List.<String>of() : peers()) {
            lines.add("trust at " + peer + ": "
                    + (trust == Trust.RANKED
                            ? "rank = { " + EXAMINER + " = 10 }"
                            : peers().stream()
                                    .filter(other -> !other.equals(peer))
                                    .collect(Collectors.joining("\", \"", "accept_deletes = [\"", "\"]"))));
        }
        return lines;
    }

    Story with(List<Deed> others) {
        return new Story(links, trust, isParent, withIds, others);
    }

    /** Each lacks one deed, its trust settings, or some links. */
    Stream<Story> simpler() {
        Stream<Story> shorter = deeds.stream()
                .map(spare -> with(deeds.stream()
                        .filter(deed -> !deed.equals(spare) && !deed.equals(spare.undo()))
                        .toList()));
        Stream<Story> smaller = LINKS.subList(0, LINKS.indexOf(links)).stream()
                .map(fewer -> new Story(fewer, trust, isParent, withIds, deeds))
                .filter(story -> deeds.stream().allMatch(deed -> story.peers().contains(deed.peer())));
        return Stream.of(
                        shorter,
                        Stream.of(
                                new Story(links, Trust.PLAIN, isParent, withIds, deeds),
                                new Story(links, trust, false, withIds, deeds),
                                new Story(links, trust, isParent, List.of(), deeds)),
                        smaller)
                .flatMap(some -> some)
                .filter(story -> !story.equals(this));
    }
}
