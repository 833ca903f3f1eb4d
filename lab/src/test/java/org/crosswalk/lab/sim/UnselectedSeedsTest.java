package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;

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
import java.util.stream.LongStream;
import org.crosswalk.model.api.Edit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two origins commit random transactions on each other's rows, some of several messages. A filtered campus, one behind a join and a
 * filtered laptop each get their mappings at some time, and disks are lost. Each of the three is sent every key and note that a whole
 * transaction has left in its selection since then. It is sent no other, but for the notes that those have beaten.
 */
class UnselectedSeedsTest {
    /** {@code notes} has the latest of each origin. */
    private record Student(String origin, String note, String faculty, Map<String, String> notes) {}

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
                    net.define(
                            String.join("", mapped.stream().map(MAPPINGS::get).toList()));
                    noteSelected();
                }
            }
            String origin = random.nextBoolean() ? "north" : "office";
            List<Edit> edits = new ArrayList<>();
            for (int id = turn % 5 == 0 ? STUDENTS : 1 + random.nextInt(20); id > 0; id--) {
                edits.addAll(editStudent(net, origin, "<<student" + id + ">>", random));
                edits.addAll(editVisit(net, origin, "<<student" + id + ">>", random));
            }
            net.commit(origin, edits.toArray(Edit[]::new));
            noteSelected();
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

    private List<Edit> editStudent(Wiretap net, String origin, String key, Random random) {
        Student old = students.get(key);
        if (old != null && old.origin().equals(origin) && random.nextInt(3) == 0) {
            students.remove(key);
            return List.of(net.delete(origin, "student", key));
        }
        String note = old == null || random.nextBoolean() ? "<<" + ++notes + ">>" : old.note();
        String faculty = random.nextBoolean() ? "Law" : "Arts";
        if (old == null) {
            students.put(key, new Student(origin, note, faculty, new HashMap<>(Map.of(origin, note))));
            return List.of(insert(net.table(origin, "student"), key, note, faculty));
        }
        students.put(key, new Student(old.origin(), note, faculty, old.notes()));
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

    private void noteSelected() {
        for (String target : mapped) {
            students.forEach((key, student) -> {
                if (target.equals("west")
                        ? visits.containsKey(key)
                        : student.faculty().equals("Law")) {
                    due.putAll(target, List.of(key, student.note()));
                    allowed.put(target, key);
                    allowed.putAll(target, student.notes().values());
                }
            });
        }
    }
}
