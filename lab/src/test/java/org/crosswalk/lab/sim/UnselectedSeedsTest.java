package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;

import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.crosswalk.protocol.Edit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two origins update and delete each other's rows in random transactions, some of several messages, and some at the same time. A filtered
 * campus, one behind a join and a filtered laptop each get their mappings at some time, the campus's filter changes, and disks are lost. Each of the three is sent every key and note that a whole
 * transaction has left in its selection since then. It is sent no other, but for the notes that those have beaten.
 */
class UnselectedSeedsTest {
    /** {@code notes} has the latest of each origin. */
    private record Student(String origin, String note, String faculty, Map<String, String> notes) {
        Student copy() {
            return new Student(origin, note, faculty, new HashMap<>(notes));
        }
    }

    private static final int TRANSACTIONS = 16;
    private static final int STUDENTS = 260;
    private static final Map<String, String> MAPPINGS =
            new TreeMap<>(Map.of("south", Wiretap.LAW, "west", Wiretap.VISITORS, "laptop", Wiretap.LAPTOP));

    private final Map<String, Student> students = new HashMap<>();

    /** By student, the origin of her visit. */
    private final Map<String, String> visits = new HashMap<>();

    private final Set<String> mapped = new HashSet<>();
    private final SetMultimap<String, String> due = TreeMultimap.create();
    private final SetMultimap<String, String> allowed = TreeMultimap.create();

    /** By student, the peer that has deleted her although the other has entered her. She is gone only there, and downstream. */
    private final Map<String, String> hiddenAt = new HashMap<>();

    /** By another peer than their origin. The next row with such a key passes through the laptop's filter, a known gap. */
    private final Set<String> movedToLaw = new HashSet<>();

    private String facultyOfSouth = "Law";
    private int notes;

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("crosswalk.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void onlyWhatIsSelectedCrossesALink(long seed) {
        Random random = new Random(seed);
        Map<String, Integer> starts = new TreeMap<>();
        MAPPINGS.keySet().forEach(target -> starts.put(target, random.nextInt(TRANSACTIONS * 3 / 4)));
        Wiretap net = new Wiretap("", String.join("", MAPPINGS.values()), seed);
        for (int turn = 0; turn < TRANSACTIONS; turn++) {
            for (String target : MAPPINGS.keySet()) {
                if (starts.get(target) == turn) {
                    mapped.add(target);
                    define(net);
                }
            }
            if (random.nextInt(5) == 0) {
                facultyOfSouth = facultyOfSouth.equals("Law") ? "Arts" : "Law";
                define(net);
            }
            String origin = random.nextBoolean() ? "north" : "office";
            transact(net, origin, turn % 5 == 0 ? STUDENTS : 1 + random.nextInt(20), random);
            if (random.nextInt(5) == 0) {
                net.loseDisk(
                        List.of("office", "north", "south", "west", "laptop").get(random.nextInt(5)));
            }
        }
        for (String target : MAPPINGS.keySet()) {
            assertThat(due.get(target))
                    .as("what is due to " + target)
                    .isNotEmpty()
                    .isSubsetOf(net.sentTo(target));
            assertThat(net.sentTo(target)).as("what " + target + " is sent").isSubsetOf(allowed.get(target));
        }
    }

    private void define(Wiretap net) {
        net.define(mapped.stream()
                .map(target -> MAPPINGS.get(target).replace("faculty: 'Law'", "faculty: '" + facultyOfSouth + "'"))
                .collect(Collectors.joining()));
        noteSelected();
    }

    /** If the other origin edits the visits meanwhile, either transaction may be the first to be whole. */
    private void transact(Wiretap net, String origin, int count, Random random) {
        String other = random.nextBoolean() ? origin : origin.equals("north") ? "office" : "north";
        Map<String, Student> before = new HashMap<>();
        shownAtNorth().forEach((key, student) -> before.put(key, student.copy()));
        Set<String> visitsBefore = Set.copyOf(visits.keySet());
        Map<String, List<Edit>> edits = new TreeMap<>();
        for (int id = count; id > 0; id--) {
            String key = "<<student" + id + ">>";
            edits.computeIfAbsent(origin, _ -> new ArrayList<>()).addAll(editStudent(net, origin, key, random));
            edits.computeIfAbsent(other, _ -> new ArrayList<>()).addAll(editVisit(net, other, key, random));
        }
        edits.values().removeIf(List::isEmpty);
        net.commitAtOnce(edits);
        if (!other.equals(origin)) {
            select(before, visits.keySet(), false);
            select(shownAtNorth(), visitsBefore, false);
        }
        noteSelected();
    }

    private List<Edit> editStudent(Wiretap net, String origin, String key, Random random) {
        Student old = students.get(key);
        if (origin.equals(hiddenAt.get(key))) {
            return List.of();
        }
        if (old != null && random.nextInt(old.origin().equals(origin) ? 3 : 8) == 0) {
            if (old.origin().equals(origin)) {
                students.remove(key);
                hiddenAt.remove(key);
            } else {
                hiddenAt.put(key, origin);
            }
            return List.of(net.delete(origin, "student", key));
        }
        String note = old == null || random.nextBoolean() ? "<<" + ++notes + ">>" : old.note();
        String faculty = random.nextBoolean() ? "Law" : "Arts";
        if (old == null) {
            if (mapped.contains("laptop") && movedToLaw.contains(key)) {
                allowed.put("laptop", key);
            }
            students.put(key, new Student(origin, note, faculty, new HashMap<>(Map.of(origin, note))));
            return List.of(insert(net.table(origin, "student"), key, note, faculty));
        }
        students.put(key, new Student(old.origin(), note, faculty, old.notes()));
        if (!old.origin().equals(origin) && faculty.equals("Law")) {
            movedToLaw.add(key);
        }
        Edit move = net.update(origin, key, Wiretap.FACULTY, faculty);
        if (note.equals(old.note())) {
            return List.of(move);
        }
        old.notes().put(origin, note);
        return List.of(net.update(origin, key, Wiretap.NOTE, note), move);
    }

    private List<Edit> editVisit(Wiretap net, String origin, String key, Random random) {
        if (random.nextBoolean()) {
            return List.of();
        }
        if (visits.putIfAbsent(key, origin) == null) {
            return List.of(insert(net.table(origin, "visit"), key));
        }
        return visits.remove(key, origin) ? List.of(net.delete(origin, "visit", key)) : List.of();
    }

    private Map<String, Student> shownAtNorth() {
        return Maps.filterKeys(students, key -> !"north".equals(hiddenAt.get(key)));
    }

    private void noteSelected() {
        select(shownAtNorth(), visits.keySet(), true);
    }

    private void select(Map<String, Student> shown, Set<String> visitors, boolean isDue) {
        for (String target : mapped) {
            String faculty = target.equals("south") ? facultyOfSouth : "Law";
            shown.forEach((key, student) -> {
                if (target.equals("west")
                        ? visitors.contains(key)
                        : student.faculty().equals(faculty)) {
                    due.putAll(target, isDue ? List.of(key, student.note()) : List.of());
                    allowed.put(target, key);
                    allowed.putAll(target, student.notes().values());
                }
            });
        }
    }
}
