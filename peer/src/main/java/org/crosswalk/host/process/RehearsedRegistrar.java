package org.crosswalk.host.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.crosswalk.host.process.RehearsedCampus.Trait.COURSE_IDS;
import static org.crosswalk.host.process.RehearsedCampus.Trait.CREDITS_ON_EXAMS;
import static org.crosswalk.host.process.RehearsedCampus.Trait.STUDENT_IDS;
import static org.crosswalk.host.process.RehearsedCampus.Trait.TUTORS;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;

/** Enters a little of everything at one campus of a {@link Rehearsal}, in about the proportions of a term. */
final class RehearsedRegistrar {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Size USUAL = new Size(30, 40);
    private static final Size BRIEF = new Size(3, 3);
    private static final int BRIEF_ROUNDS = 2;
    private static final int RARE_KINDS = 6;

    /** A campus goes offline once in so many rounds, for two. */
    private static final int ROUNDS_FOR_AN_OUTAGE = 60;

    private static final int ROUNDS_FOR_A_NEW_NUMBER = 12;

    private record Size(int courses, int firstStudents) {}

    /** Where its transactions go. */
    private interface Desk {
        void commit(RehearsedCampus at, byte[] body) throws IOException;
    }

    private record Exam(int student, int course) {}

    private final RehearsedCampus campus;
    private final Map<String, PeerClient> clients;
    private final Size size;
    private final Desk desk;
    private final Random random;

    /** The campuses of each student, her home first. */
    private final List<List<RehearsedCampus>> routes = new ArrayList<>();

    /** Those of the students who have got a new one. */
    private final Map<Integer, String> numbers = new HashMap<>();

    private final Set<Exam> everEntered = new HashSet<>();
    private final List<Exam> exams = new ArrayList<>();
    private int transactions;
    private int refusals;

    RehearsedRegistrar(RehearsedCampus campus, Map<String, PeerClient> clients) {
        this(
                campus,
                clients,
                USUAL,
                (at, body) -> requireNonNull(clients.get(at.name())).commit(body));
    }

    private RehearsedRegistrar(RehearsedCampus campus, Map<String, PeerClient> clients, Size size, Desk desk) {
        this.campus = campus;
        this.clients = clients;
        this.size = size;
        this.desk = desk;
        random = new Random(RehearsedNetwork.CAMPUSES.indexOf(campus));
    }

    /** The lines of a {@link DryRun}: each campus in turn enters its first rows, some sheets, and something rare. */
    static List<String> briefScript() throws IOException {
        List<String> lines = new ArrayList<>();
        Desk desk = (at, body) -> lines.add(at.name() + " " + new String(body, UTF_8));
        List<RehearsedRegistrar> registrars = RehearsedNetwork.CAMPUSES.stream()
                .map(campus -> new RehearsedRegistrar(campus, Map.of(), BRIEF, desk))
                .toList();
        for (RehearsedRegistrar registrar : registrars) {
            registrar.enterFirstRows();
        }
        for (int round = 0; round < BRIEF_ROUNDS; round++) {
            for (int i = 0; i < registrars.size(); i++) {
                RehearsedRegistrar registrar = registrars.get(i);
                registrar.commit(registrar.campus, registrar.sheet(1 + 4 * (round % 2)));
                registrar.enterSomethingRare(1 + round + i);
            }
        }
        return lines;
    }

    private PeerClient clientOf(RehearsedCampus one) {
        return requireNonNull(clients.get(one.name()));
    }

    /** The part of its transactions that met a row which was held, or still on its way. */
    double refusedPart() {
        return (double) refusals / transactions;
    }

    void enterFirstRows() throws IOException {
        List<Object> edits = new ArrayList<>();
        for (int course = 0; course < size.courses; course++) {
            Map<String, Object> row = new HashMap<>(Map.of("code", code(course), "title", "Course " + course));
            addIf(campus.has(COURSE_IDS), row, "id", course);
            addIf(!campus.has(CREDITS_ON_EXAMS), row, "credits", 5);
            edits.add(insert("course", row));
        }
        for (int i = 0; i < size.firstStudents; i++) {
            edits.addAll(registration());
        }
        commit(campus, edits);
        commit(campus, sheet(2 * size.firstStudents));
    }

    void playRound(int round) throws IOException {
        PeerClient client = clientOf(campus);
        int sinceOutage = (round + 10 * RehearsedNetwork.CAMPUSES.indexOf(campus)) % ROUNDS_FOR_AN_OUTAGE;
        if (sinceOutage == 17 || sinceOutage == 19) {
            client.setOffline(sinceOutage == 17);
        }
        commit(campus, sheet(1));
        commit(campus, round % 12 == 0 ? sheet(10 + random.nextInt(50)) : round % 3 == 0 ? registration() : sheet(1));
        if (round % 5 == 0) {
            enterSomethingRare(round / 5);
        }
        if (round % ROUNDS_FOR_A_NEW_NUMBER == 1) {
            renumber(anyExam().student());
        }
        client.query(List.of(campus.transcript(number(random.nextInt(routes.size())))));
        if (round % 4 == 0) {
            client.held(null, 100);
            client.status();
        }
    }

    private void enterSomethingRare(int turn) throws IOException {
        Exam exam = anyExam();
        switch (turn % RARE_KINDS) {
            case 0 -> correctAbroad(exam);
            case 1 -> {
                commit(campus, List.of(correction(campus, exam, 110)));
                correctAbroad(exam);
            }
            case 2 -> {
                // Some campuses hold this, until the correction.
                commit(campus, List.of(correction(campus, exam, 210)));
                commit(campus, List.of(correction(campus, random.nextBoolean() ? exam : anyExam(), 190)));
            }
            case 3 -> {
                Map<String, Object> key =
                        Map.of(campus.has(COURSE_IDS) ? "id" : "code", courseKey(campus, exam.course()));
                commit(
                        campus,
                        List.of(update(
                                "course",
                                key,
                                campus.has(CREDITS_ON_EXAMS)
                                        ? Map.of("title", "Seminar " + turn)
                                        : Map.of("credits", turn))));
            }
            case 4 -> giveIdAbroad(exam.student());
            default ->
                commit(
                        RehearsedNetwork.CAMPUSES.getFirst(),
                        List.of(Map.of(
                                "op",
                                "upsert",
                                "table",
                                "room",
                                "row",
                                Map.of("code", "room" + random.nextInt(20), "seats", turn))));
        }
    }

    private void renumber(int student) throws IOException {
        Map<String, Object> key = Map.of(campus.has(STUDENT_IDS) ? "id" : "number", studentKey(campus, student));
        String number = number(student) + "n";
        int refusedBefore = refusals;
        commit(campus, List.of(update("student", key, Map.of("number", number))));
        if (refusals == refusedBefore) {
            numbers.put(student, number);
        }
    }

    private List<Object> registration() {
        int student = routes.size();
        List<RehearsedCampus> route = new ArrayList<>(List.of(campus));
        for (int hops = 1 + random.nextInt(random.nextInt(4) == 0 ? 6 : 3); hops > 0; hops--) {
            List<RehearsedCampus> hosts = RehearsedNetwork.hostsOf(route.getLast());
            route.add(hosts.get(random.nextInt(hosts.size())));
        }
        routes.add(route);
        Map<String, Object> row = new HashMap<>(
                Map.of("number", number(student), "name", "Ada", "email", number(student) + "@example.org"));
        addIf(campus.has(STUDENT_IDS), row, "id", student);
        addIf(campus.has(TUTORS), row, "tutor", "Grace");
        List<Object> edits = new ArrayList<>(List.of(insert("student", row)));
        route.stream()
                .distinct()
                .forEach(one -> edits.add(
                        insert("visit", Map.of("student", studentKey(campus, student), "campus", one.name()))));
        return edits;
    }

    private List<Object> sheet(int length) {
        List<Object> edits = new ArrayList<>();
        while (edits.size() < length) {
            int lot = exams.size() < size.firstStudents ? 99 : random.nextInt(100);
            if (lot < 15) {
                edits.add(correction(campus, anyExam(), random.nextInt(200)));
            } else if (lot < 20) {
                Exam exam = exams.remove(random.nextInt(exams.size()));
                edits.add(Map.of("op", "delete", "table", "exam", "key", key(campus, exam)));
            } else if (lot < 25) {
                Map<String, Object> key = Map.of(
                        campus.has(STUDENT_IDS) ? "id" : "number",
                        studentKey(campus, anyExam().student()));
                edits.add(update("student", key, Map.of("name", "Zoë " + random.nextInt(1000))));
            } else if (lot < 29) {
                edits.addAll(registration());
            } else {
                Exam exam = new Exam(random.nextInt(routes.size()), random.nextInt(size.courses));
                if (everEntered.add(exam)) {
                    exams.add(exam);
                    edits.add(insert("exam", row(exam)));
                }
            }
        }
        return edits;
    }

    private Map<String, Object> row(Exam exam) {
        Map<String, Object> row = new HashMap<>(key(campus, exam));
        row.put("grade", campus.scale().grade(random.nextInt(200)));
        row.put("taken", "2026-01-" + (10 + random.nextInt(20)));
        addIf(campus.has(CREDITS_ON_EXAMS), row, "credits", 5);
        return row;
    }

    /** Only where the exam's key has no id, which would be a placeholder. */
    private void correctAbroad(Exam exam) throws IOException {
        for (RehearsedCampus host : routes.get(exam.student())) {
            if (!host.equals(campus) && !host.has(STUDENT_IDS) && !host.has(COURSE_IDS)) {
                commit(host, List.of(correction(host, exam, random.nextInt(200))));
                return;
            }
        }
    }

    private void giveIdAbroad(int student) throws IOException {
        for (RehearsedCampus host : routes.get(student)) {
            if (!host.equals(campus) && host.has(STUDENT_IDS) && clients.containsKey(host.name())) {
                String find = "SELECT id FROM student WHERE number = '" + number(student) + "'";
                for (var found : clientOf(host).query(List.of(find)).findPath("rows")) {
                    Map<String, Object> id = Map.of("id", 1_000_000 + random.nextInt(1_000_000_000));
                    commit(host, List.of(update("student", Map.of("id", found.get(0)), id)));
                }
                return;
            }
        }
    }

    /** The later ones may not have arrived anywhere yet. */
    private Exam anyExam() {
        return exams.get(random.nextInt(exams.size() * 3 / 4));
    }

    private Object correction(RehearsedCampus at, Exam exam, int points) {
        return update("exam", key(at, exam), Map.of("grade", at.scale().grade(points)));
    }

    private Map<String, Object> key(RehearsedCampus at, Exam exam) {
        return Map.of("student", studentKey(at, exam.student()), "course", courseKey(at, exam.course()));
    }

    private Object studentKey(RehearsedCampus at, int student) {
        return at.has(STUDENT_IDS) ? student : number(student);
    }

    private Object courseKey(RehearsedCampus at, int course) {
        return at.has(COURSE_IDS) ? course : code(course);
    }

    private String number(int student) {
        return numbers.getOrDefault(student, campus.name() + "-" + student);
    }

    private String code(int course) {
        return campus.name() + "/" + course;
    }

    private static void addIf(boolean isThere, Map<String, Object> row, String column, Object value) {
        if (isThere) {
            row.put(column, value);
        }
    }

    private static Object insert(String table, Map<String, Object> row) {
        return Map.of("op", "insert", "table", table, "row", row);
    }

    private static Object update(String table, Map<String, Object> key, Map<String, Object> cells) {
        return Map.of("op", "update", "table", table, "key", key, "set", cells);
    }

    private void commit(RehearsedCampus at, List<Object> edits) throws IOException {
        try {
            desk.commit(at, JSON.writeValueAsBytes(Map.of("id", campus.name() + "-" + ++transactions, "edits", edits)));
        } catch (ApiException e) {
            if (e.status() != 409) {
                throw e;
            }
            refusals++;
        }
    }
}
