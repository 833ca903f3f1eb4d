package org.crosswalk.host.process;

import static org.crosswalk.host.process.RehearsedCampus.Scale.POINTS;
import static org.crosswalk.host.process.RehearsedCampus.Scale.TWENTIETHS;
import static org.crosswalk.host.process.RehearsedCampus.Scale.WORDS;
import static org.crosswalk.host.process.RehearsedCampus.Trait.COURSE_IDS;
import static org.crosswalk.host.process.RehearsedCampus.Trait.CREDITS_ON_EXAMS;
import static org.crosswalk.host.process.RehearsedCampus.Trait.STUDENT_IDS;
import static org.crosswalk.host.process.RehearsedCampus.Trait.TUTORS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.List;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Network;

/** The network of a {@link Rehearsal}: a ring of unlike registries, the first of which also sends to two others. */
@SuppressWarnings("InlineFormatString")
final class RehearsedNetwork {
    static final List<RehearsedCampus> CAMPUSES = List.of(
            new RehearsedCampus("a", POINTS),
            new RehearsedCampus("b", TWENTIETHS, COURSE_IDS),
            new RehearsedCampus("c", WORDS, CREDITS_ON_EXAMS, TUTORS),
            new RehearsedCampus("d", POINTS, STUDENT_IDS),
            new RehearsedCampus("e", TWENTIETHS, CREDITS_ON_EXAMS),
            new RehearsedCampus("f", POINTS, CREDITS_ON_EXAMS));

    static final List<String> PEERS = CAMPUSES.stream().map(RehearsedCampus::name).toList();

    private static final String MAPPING = "mapping %s_%s_%s: %s -> %s.\n";

    private RehearsedNetwork() {}

    /** Those to which a campus sends its visiting students. The next in the ring is first. */
    static List<RehearsedCampus> hostsOf(RehearsedCampus campus) {
        int place = CAMPUSES.indexOf(campus);
        return place == 0
                ? List.of(CAMPUSES.get(1), CAMPUSES.get(3), CAMPUSES.get(4))
                : List.of(CAMPUSES.get((place + 1) % CAMPUSES.size()));
    }

    static Network write(Path folder) throws IOException {
        StringBuilder mappings = new StringBuilder();
        Iterator<Integer> ports = freePorts(2 * CAMPUSES.size()).iterator();
        for (RehearsedCampus campus : CAMPUSES) {
            Path peer = Files.createDirectories(folder.resolve("peers").resolve(campus.name()));
            Files.writeString(peer.resolve("schema.sql"), campus.schema());
            Files.writeString(
                    peer.resolve("peer.toml"),
                    "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"\n".formatted(ports.next(), ports.next()));
            hostsOf(campus).forEach(host -> mappings.append(mappings(campus, host)));
        }
        for (int i = 1; i < PEERS.size(); i++) {
            String from = PEERS.get(i - 1);
            String room = ".room(code: r, seats: s)";
            mappings.append(MAPPING.formatted(from, "rooms", PEERS.get(i), from + room, PEERS.get(i) + room));
        }
        Files.writeString(Files.createDirectories(folder.resolve("mappings")).resolve("ring.map"), mappings);
        return NetworkReader.read(folder);
    }

    private static Set<Integer> freePorts(int count) throws IOException {
        Set<Integer> ports = new HashSet<>();
        while (ports.size() < count) {
            ports.add(Rehearsal.freeAddress().port());
        }
        return ports;
    }

    private static String mappings(RehearsedCampus home, RehearsedCampus host) {
        String visiting = ", " + home.visit("'" + host.name() + "'");
        String details = ", name: name, email: e";
        return MAPPING.formatted(
                        home.name(), "students", host.name(),
                        home.student(details) + visiting + ", " + home.visit("at"),
                        host.student(details) + ", " + host.visit("at"))
                + MAPPING.formatted(
                        home.name(), "exams", host.name(),
                        home.wholeExam("g") + ", " + home.student("") + visiting,
                        host.wholeExam(host.scale().from(home.scale())) + ", " + host.student(""))
                + MAPPING.formatted(
                        host.name(), "corrections", home.name(),
                        host.grade("g") + ", " + host.visit("'" + home.name() + "'"),
                        home.grade(home.scale().from(host.scale())));
    }
}
