package org.crosswalk.lab.serial;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A ring of three to six registries with chords, and a laptop that belongs to the first. */
final class RandomNetwork {
    private final Random random;
    /** It is also the number of campuses. */
    private final int laptop;

    private final List<Family> families;

    private RandomNetwork(Random random) {
        this.random = random;
        laptop = 3 + random.nextInt(4);
        families = random.ints(laptop + 1L, 0, Family.values().length)
                .mapToObj(List.of(Family.values())::get)
                .toList();
    }

    /** The files of its definition. A narrow one has no trust but ranks. */
    static Map<String, String> drawn(Random random, boolean isNarrow) {
        return new RandomNetwork(random).files(isNarrow);
    }

    private Map<String, String> files(boolean isNarrow) {
        Map<String, String> files = new HashMap<>();
        for (int p = 0; p <= laptop; p++) {
            files.put("peers/p" + p + "/schema.sql", families.get(p).schema());
            files.put(
                    "peers/p" + p + "/peer.toml",
                    addresses(p) + "[trust]\n" + rank(p) + (isNarrow ? "" : moreTrust(p)));
        }
        StringBuilder mappings = new StringBuilder();
        for (int from = 0; from <= laptop; from++) {
            for (int to = 0; to <= laptop; to++) {
                mappings.append(arePartners(from, to) ? mappings(from, to) : "");
            }
        }
        files.put("mappings/all.map", mappings.toString());
        return files;
    }

    private String addresses(int peer) {
        return "api = \"127.0.0.1:%d\"\n".formatted(20_000 + peer)
                + (peer == laptop ? "" : "link = \"127.0.0.1:%d\"\n".formatted(20_100 + peer));
    }

    private String rank(int peer) {
        return random.nextInt(3) == 0 ? "rank = { p" + (peer + 1) % laptop + " = 5 }\n" : "";
    }

    private String moreTrust(int peer) {
        return Stream.of("accept_deletes", "distrust", "strict_order")
                .filter(setting -> random.nextInt(setting.equals("accept_deletes") ? 4 : 10) == 0)
                .map(setting -> setting + " = [\"p" + (peer + 1 + random.nextInt(laptop)) % (laptop + 1) + "\"]\n")
                .collect(Collectors.joining());
    }

    private boolean arePartners(int from, int to) {
        if (from == to) {
            return false;
        } else if (from == laptop || to == laptop) {
            return from == 0 || to == 0;
        }
        return to == (from + 1) % laptop || random.nextInt(4) == 0;
    }

    /** Students and exams go out, mostly only those who are enrolled there. Half the time, grades come back. */
    private String mappings(int from, int to) {
        String a = "p" + from;
        String b = "p" + to;
        String pair = from + "_" + to;
        Family here = families.get(from);
        Family there = families.get(to);
        String guard = random.nextInt(4) == 0 ? "" : ", %s.enrolment(student: s, campus: '%s')".formatted(a, b);
        String scale = here == Family.BANDED ? ", " + a + ".scale(band: g, points: pts)" : "";
        String grade = (here == Family.BANDED ? "pts" : "g") + (there == Family.BANDED ? " / 3" : "");
        String student = "%1$s.student(id: s, name: n, email: e)%2$s, %1$s.enrolment(student: s, campus: k)";
        return mapping("s" + pair, student.formatted(a, guard), student.formatted(b, ""))
                + mapping(
                        "g" + pair,
                        here.examWithCourse(a, "left_id", "g") + guard + scale,
                        there.examWithCourse(b, "other", grade))
                + (random.nextBoolean() ? "" : mapping("c" + pair, there.grade(b, "other"), here.grade(a, "left_id")));
    }

    private static String mapping(String name, String body, String head) {
        return "mapping %s: %s -> %s.\n".formatted(name, body, head);
    }
}
