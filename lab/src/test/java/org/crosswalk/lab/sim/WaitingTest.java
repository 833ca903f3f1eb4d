package org.crosswalk.lab.sim;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.crosswalk.lab.simulation.script.Change;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One campus is away while another commits a notice, which gets everywhere, with one edit that enrolments route. A campus that
 * shows the notice without that edit must never get the edit later, and few may hold the notice for an edit that never comes.
 */
class WaitingTest {
    private static final int SEEDS = Integer.getInteger("seeds", 12);
    private static final int OUTAGES = 12;
    private static final List<String> RECORDS = List.of("student", "course", "enrolment", "exam");

    private final List<String> halves = new ArrayList<>();
    private int untouched;
    private int heldNeedlessly;
    private int heldRightly;

    @Test
    void aPeerWaitsForWhatMayComeAndForLittleElse() {
        for (int seed = 0; seed < SEEDS; seed++) {
            new Term(seed).play();
        }
        String figures = "held rightly %d; held needlessly %d of %d".formatted(heldRightly, heldNeedlessly, untouched);
        assertEquals(List.of(), halves);
        assertTrue(heldRightly > 0 && heldNeedlessly < untouched * 0.3, figures);
    }

    @Test
    @ExpectedToFail("whatever is not ruled out counts as a part that may come")
    void noPeerWaitsForWhatNeverComes() {
        new Term(0).play();
        assertEquals(0, heldNeedlessly);
    }

    @Test
    void aPeerWaitsForWhatAStuckExamDoesToItsCourse() {
        new Term(28).play();
        assertEquals(List.of(), halves);
    }

    @Test
    void aDeletedRowsValuesDoNotExcuseItsStuckEnd() {
        new Term(19).play();
        assertEquals(List.of(), halves);
    }

    @Test
    @ExpectedToFail("a notice has no values, so an exam with other credits looks like any that repeats its course")
    void aPeerWaitsForAStuckExamThatGivesItsCourseOtherCredits() {
        new Term(21).play();
        assertEquals(List.of(), halves);
    }

    private final class Term {
        private final int seed;
        private final SplittableRandom random;
        private final Network network;
        private final Cluster cluster;
        private int serial;

        Term(int seed) {
            this.seed = seed;
            random = new SplittableRandom(seed);
            network = Campuses.drawn(random);
            cluster = new Cluster(network, seed, Timing.USUAL, new Observer() {});
        }

        void play() {
            cluster.startAll();
            for (String campus : Campuses.NAMES) {
                commit(campus, course(campus));
                for (int i = 0; i < 3; i++) {
                    commit(campus, registration(campus));
                }
            }
            for (int outage = 0; outage < OUTAGES; outage++) {
                for (int i = 0; i < 6; i++) {
                    String campus = any(Campuses.NAMES);
                    commit(campus, edit(campus));
                }
                cluster.runUntilQuiet();
                int origin = random.nextInt(Campuses.NAMES.size());
                outage(
                        Campuses.NAMES.get(origin),
                        Campuses.NAMES.get((origin + 1 + random.nextInt(2)) % Campuses.NAMES.size()));
            }
        }

        private void outage(String origin, String absent) {
            Map<String, Set<String>> before = records();
            cluster.host(absent).setOffline(true);
            List<Change> changes = new ArrayList<>(edit(origin));
            changes.add(new Change(Change.Op.INSERT, "notice", List.of(new Value.Int(++serial)), Map.of()));
            Outcome outcome = commit(origin, changes);
            cluster.runUntilQuiet();
            Map<String, Set<String>> during = records();
            List<String> holding = Campuses.NAMES.stream()
                    .filter(campus -> outcome instanceof Outcome.Committed committed
                            && cluster.host(campus).engine().held(null, 1_000).stream()
                                    .anyMatch(hold -> hold.transaction().equals(committed.transaction())
                                            && hold.reason().equals("waiting_for_peer")))
                    .toList();
            cluster.host(absent).setOffline(false);
            cluster.runUntilQuiet();
            records().forEach((campus, after) -> {
                if (campus.equals(absent) || campus.equals(origin)) {
                    return;
                }
                Set<String> arrived = tablesThatDiffer(before.get(campus), during.get(campus));
                Set<String> late = tablesThatDiffer(during.get(campus), after);
                if (!arrived.isEmpty() && arrived.containsAll(late)) {
                    // The promise's one limit: what has come to a table by a live route counts as arrived there.
                    return;
                }
                if (late.isEmpty()) {
                    untouched++;
                    heldNeedlessly += holding.contains(campus) ? 1 : 0;
                } else if (holding.contains(campus)) {
                    heldRightly++;
                } else {
                    halves.add("seed %d: %s did not wait for %s, from %s by %s: %s%n"
                            .formatted(
                                    seed,
                                    campus,
                                    changes,
                                    origin,
                                    absent,
                                    Sets.symmetricDifference(during.get(campus), after)));
                }
            });
        }

        private static Set<String> tablesThatDiffer(@Nullable Set<String> one, @Nullable Set<String> other) {
            return Sets.symmetricDifference(requireNonNull(one), requireNonNull(other)).stream()
                    .map(record -> record.substring(0, record.indexOf('(')))
                    .collect(Collectors.toSet());
        }

        /** Any campus may edit any row that it shows, its visitors' too. */
        private List<Change> edit(String campus) {
            List<Value> student = anyKey(campus, "student");
            List<Value> course = anyKey(campus, "course");
            List<Value> exam = anyKey(campus, "exam");
            Value number = new Value.Int(++serial);
            int kind = exam.isEmpty() ? 0 : random.nextInt(20);
            Change change = switch (kind) {
                case 8, 9 -> new Change(Change.Op.UPDATE, "exam", exam, Map.of("grade", number));
                case 10, 11, 12 -> new Change(Change.Op.DELETE, "exam", exam, Map.of());
                case 13, 14 ->
                    new Change(
                            Change.Op.UPSERT,
                            "enrolment",
                            List.of(student.getFirst(), text(any(Campuses.NAMES))),
                            Map.of());
                case 15 -> new Change(Change.Op.DELETE, "enrolment", anyKey(campus, "enrolment"), Map.of());
                case 16 ->
                    new Change(
                            Change.Op.UPDATE,
                            "student",
                            student,
                            Map.of(has(campus, "student", "id") ? "number" : "name", text("n" + serial)));
                case 17 -> new Change(Change.Op.UPDATE, "course", course, Map.of("title", text("t" + serial)));
                default -> {
                    Map<String, Value> cells = new HashMap<>(Map.of("grade", number));
                    if (has(campus, "exam", "credits")) {
                        cells.put("credits", kind == 18 ? number : new Value.Int(5));
                    }
                    yield new Change(Change.Op.UPSERT, "exam", List.of(student.getFirst(), course.getFirst()), cells);
                }
            };
            return kind == 19 ? registration(campus) : List.of(change);
        }

        private List<Change> course(String campus) {
            Map<String, Value> credits =
                    has(campus, "course", "credits") ? Map.of("credits", new Value.Int(5)) : Map.of();
            List<Value> key = List.of(text("of " + campus));
            return List.of(
                    new Change(Change.Op.INSERT, "course", key, credits),
                    new Change(Change.Op.UPDATE, "course", key, Map.of("title", text("t"))));
        }

        /** The student is enrolled at home and at the next few campuses of the ring. */
        private List<Change> registration(String campus) {
            Value number = text("n" + ++serial);
            boolean hasIds = has(campus, "student", "id");
            Value key = hasIds ? new Value.Int(serial) : number;
            List<Change> changes = new ArrayList<>();
            changes.add(new Change(
                    Change.Op.INSERT, "student", List.of(key), hasIds ? Map.of("number", number) : Map.of()));
            for (int ahead = random.nextInt(4); ahead >= 0; ahead--) {
                String where = Campuses.NAMES.get((Campuses.NAMES.indexOf(campus) + ahead) % Campuses.NAMES.size());
                changes.add(new Change(Change.Op.INSERT, "enrolment", List.of(key, text(where)), Map.of()));
            }
            return changes;
        }

        private Outcome commit(String campus, List<Change> changes) {
            return cluster.commit(
                    campus,
                    null,
                    changes.stream()
                            .map(change -> change.toEdit(network.peer(campus)))
                            .toList());
        }

        /** What each campus shows, its notices apart. */
        private Map<String, Set<String>> records() {
            Map<String, Set<String>> records = new HashMap<>();
            for (Host host : cluster.hosts()) {
                records.put(
                        host.name(),
                        RECORDS.stream()
                                .flatMap(table -> host.tables().rows(table).values().stream()
                                        .map(row -> table + Constraints.text(row)))
                                .collect(Collectors.toSet()));
            }
            return records;
        }

        private boolean has(String campus, String table, String column) {
            return requireNonNull(network.peer(campus).tables().get(table)).position(column) >= 0;
        }

        private List<Value> anyKey(String campus, String table) {
            List<List<Value>> keys =
                    List.copyOf(cluster.host(campus).tables().rows(table).keySet());
            return keys.isEmpty() ? List.of() : any(keys);
        }

        private <T> T any(List<T> choices) {
            return choices.get(random.nextInt(choices.size()));
        }

        private static Value text(String text) {
            return new Value.Text(text);
        }
    }
}
