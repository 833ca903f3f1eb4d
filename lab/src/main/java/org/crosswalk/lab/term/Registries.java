package org.crosswalk.lab.term;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Campuses, the roads between them, and their laptops. A student goes along each road to a campus at which she is enrolled, with her enrolments and
 * exams. A laptop copies its campus, and the two accept each other's deletes.
 */
record Registries(Map<String, Keys> campuses, List<String> roads, List<String> laptops, int commonCourses) {
    /** Each campus is a letter, and each road two. */
    static final List<String> SHAPES =
            List.of("ab", "ab bc cd", "ab ac ad", "ab bc ca", "ab bc cd de ea", "ab ac bd cd de");

    private static final String LAPTOP = "_laptop";
    private static final int LAPTOPS = 2;
    private static final int COURSES_OF_A_CAMPUS = 4;

    static Registries draw(List<String> shapes, List<Keys> kinds, int commonCourses, SplittableRandom random) {
        List<String> roads = Splitter.on(' ').splitToList(shapes.get(random.nextInt(shapes.size())));
        Map<String, Keys> campuses = new TreeMap<>();
        roads.stream()
                .flatMap(road -> Splitter.fixedLength(1).splitToStream(road))
                .forEach(campus -> campuses.computeIfAbsent(campus, _ -> kinds.get(random.nextInt(kinds.size()))));
        List<String> owners = new ArrayList<>(campuses.keySet());
        Collections.shuffle(owners, random);
        return new Registries(
                campuses,
                roads,
                owners.stream()
                        .limit(random.nextInt(LAPTOPS + 1))
                        .map(owner -> owner + LAPTOP)
                        .toList(),
                commonCourses);
    }

    /** Neighbouring letters have half of their own courses in common, and all campuses have entered the common ones. */
    List<String> coursesOf(String campus) {
        int first = (campus.charAt(0) - 'a') * COURSES_OF_A_CAMPUS / 2;
        return Stream.concat(
                        IntStream.range(first, first + COURSES_OF_A_CAMPUS).mapToObj(number -> "C" + number),
                        IntStream.range(0, commonCourses).mapToObj(number -> "K" + number))
                .toList();
    }

    Registries with(Map<String, Keys> otherCampuses, List<String> otherRoads, List<String> otherLaptops) {
        return new Registries(otherCampuses, otherRoads, otherLaptops, commonCourses);
    }

    List<String> peers() {
        return Stream.concat(campuses.keySet().stream(), laptops.stream()).toList();
    }

    static String campusOf(String peer) {
        return peer.substring(0, 1);
    }

    Keys keys(String peer) {
        return Objects.requireNonNull(campuses.get(campusOf(peer)));
    }

    List<String> partners(String campus) {
        return roads.stream()
                .filter(road -> road.contains(campus))
                .map(road -> road.replace(campus, ""))
                .toList();
    }

    /** The campuses to which a path of enrolments leads. */
    Set<String> reach(String home, Set<String> enrolled) {
        Set<String> reached = new TreeSet<>(Set.of(home));
        for (int hop = 0; hop < campuses.size(); hop++) {
            reached.addAll(reached.stream()
                    .flatMap(campus -> partners(campus).stream())
                    .filter(enrolled::contains)
                    .toList());
        }
        return reached;
    }

    /** The opening sentences of a scenario. */
    List<String> setting() {
        List<String> lines = new ArrayList<>();
        peers().forEach(peer -> lines.add("peer " + peer + ": " + keys(peer).schema()));
        for (String campus : campuses.keySet()) {
            partners(campus).forEach(partner -> lines.addAll(road(campus, partner)));
        }
        for (String laptop : laptops) {
            lines.add(laptop + " is a laptop");
            lines.addAll(copies(campusOf(laptop), laptop));
            lines.addAll(copies(laptop, campusOf(laptop)));
        }
        return lines;
    }

    private List<String> road(String from, String to) {
        Keys source = keys(from);
        Keys target = keys(to);
        String there = source.enrolment(from, "1", "v", "'" + to + "'");
        String body = source.student(from, "1", false) + ", " + there + ", ";
        String head = target.student(to, "2", false) + ", ";
        String grade = source.scale() == target.scale() ? "g" : source.scale() < target.scale() ? "g * 10" : "g / 10";
        return List.of(
                rule(
                        from,
                        to,
                        "students",
                        source.student(from, "1", true) + ", " + there,
                        target.student(to, "2", true)),
                rule(
                        from,
                        to,
                        "enrolments",
                        body + source.enrolment(from, "1", "e", "w"),
                        head + target.enrolment(to, "2", "e", "w")),
                rule(
                        from,
                        to,
                        "exams",
                        body + source.course(from, "1") + ", " + source.exam(from, "1", "g"),
                        head + target.course(to, "2") + ", " + target.exam(to, "2", grade)));
    }

    private List<String> copies(String from, String to) {
        Keys keys = keys(from);
        return List.of(
                "trust at %s: accept_deletes = [\"%s\"]".formatted(to, from),
                rule(from, to, "students", keys.student(from, "", true), keys.student(to, "", true)),
                rule(from, to, "courses", keys.course(from, ""), keys.course(to, "")),
                rule(from, to, "enrolments", keys.enrolment(from, "", "e", "w"), keys.enrolment(to, "", "e", "w")),
                rule(from, to, "exams", keys.exam(from, "", "g"), keys.exam(to, "", "g")));
    }

    private static String rule(String from, String to, String what, String body, String head) {
        return "mapping %s_%s_to_%s: %s -> %s.".formatted(from, what, to, body, head);
    }
}
