package org.crosswalk.lab.term;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** Writes one transaction from what its peer shows, and says with {@code expect} whom it has read. It makes no edit that may rightly be held. */
final class Clerk {
    private static final int ONE_MAY_BE_EXPELLED_IN = 5;
    private static final String MAY_BE_EXPELLED = "on-probation";

    private final Registries registries;
    private final Roll roll;
    private final SplittableRandom random;
    private final Peer peer;
    private final Keys keys;
    private final String campus;
    private final View view;
    private final Sent sent;

    Clerk(Registries registries, Roll roll, SplittableRandom random, Peer peer, View view, Sent sent) {
        this.registries = registries;
        this.roll = roll;
        this.random = random;
        this.peer = peer;
        this.view = view;
        this.sent = sent;
        keys = registries.keys(peer.name());
        campus = Registries.campusOf(peer.name());
    }

    void enterCourses(List<String> codes) {
        codes.forEach(code -> insert("course", Map.of("code", new Value.Text(code))));
    }

    /** It adds no edit if nothing suits. */
    void write() {
        List<Long> own = view.students.keySet().stream()
                .filter(born -> isOwn(roll.student(born).made) && !roll.student(born).isGone)
                .toList();
        boolean isCampus = campus.equals(peer.name());
        switch (sent.work) {
            case REGISTER -> register();
            case SHEET -> enterSheet();
            case REGRADE ->
                choose(seats(true), pick(1, 1, 1, 3, 6), this::wordOf).forEach(this::regrade);
            case CORRECT ->
                choose(seats(false), pick(1, 1, 1, 3, 6), this::wordOf).forEach(this::regrade);
            case STRIKE -> choose(seats(true), 1, this::wordOf).forEach(this::strike);
            case RESIT -> choose(struck(), 1, exam -> exam.word).forEach(this::resit);
            case ENROL -> choose(own, 1).forEach(this::enrol);
            case LEAVE ->
                choose(passingVisits(own), 1, visit -> visit.student() + "@" + visit.campus())
                        .forEach(this::leave);
            case RENAME -> choose(own, 1).forEach(born -> setText(born, "name", "N", Cell.Topic.NAME));
            case RENUMBER -> choose(own, 1).forEach(born -> setText(born, "no", "R", Cell.Topic.NUMBER));
            case EXPEL ->
                choose(
                                own.stream()
                                        .filter(born -> roll.student(born).mayBeExpelled)
                                        .toList(),
                                1)
                        .forEach(this::expel);
            case COURSE_ID ->
                choose(withoutIds(view.courses), isCampus ? 1 : 0, Map.Entry::getKey)
                        .forEach(this::giveId);
            case STUDENT_ID ->
                choose(withoutIds(view.students), isCampus ? 1 : 0, Map.Entry::getKey)
                        .forEach(this::giveId);
        }
    }

    private boolean isOwn(Sent made) {
        return made.peer.equals(peer.name());
    }

    private void register() {
        long born =
                sent.isScripted && Ints.tryParse(sent.words.getFirst()) instanceof Integer told ? told : roll.next();
        Set<String> lasting = new TreeSet<>(Set.of(campus));
        for (int visits = random.nextInt(4); visits > 0; visits--) {
            lasting.addAll(some(registries.partners(some(lasting, 1).getFirst()), 1));
        }
        boolean mayBeExpelled = random.nextInt(ONE_MAY_BE_EXPELLED_IN) == 0;
        if (sent.isScripted) {
            lasting = new TreeSet<>(registries.reach(campus, Set.copyOf(sent.words)));
            mayBeExpelled = sent.words.contains(MAY_BE_EXPELLED);
        } else {
            sent.words.add(String.valueOf(born));
            sent.words.addAll(Sets.difference(lasting, Set.of(campus)));
            sent.words.addAll(mayBeExpelled ? List.of(MAY_BE_EXPELLED) : List.of());
        }
        roll.students.put(born, new Roll.Student(sent, lasting, mayBeExpelled));
        Value reference = insert(
                "student",
                Map.of(
                        "no", new Value.Text("R" + roll.enter(new Cell(Cell.Topic.NUMBER, born), sent)),
                        "born", new Value.Int(born),
                        "name", new Value.Text("N" + roll.enter(new Cell(Cell.Topic.NAME, born), sent))));
        lasting.forEach(host -> insert("enrolment", Map.of("student", reference, "campus", new Value.Text(host))));
        sent.about = lasting.toString();
    }

    /** Of the courses that this campus has entered itself, which therefore stay. */
    private void enterSheet() {
        choose(registries.coursesOf(campus), 1).forEach(this::enterSheet);
    }

    private void enterSheet(String code) {
        List<Long> sitters = view.students.keySet().stream()
                .filter(born -> isOwn(roll.student(born).made)
                        || (roll.student(born).lasting.contains(campus) && !roll.student(born).mayBeExpelled))
                .filter(born ->
                        roll.exams.values().stream().noneMatch(exam -> exam.student == born && exam.code.equals(code)))
                .toList();
        choose(sitters, view.courses.containsKey(code) ? pick(1, 1, 2, 4, 12) : 0)
                .forEach(born -> enterExam(born, code));
    }

    private void enterExam(long born, String code) {
        long seat = roll.next();
        roll.exams.put(
                seat,
                new Roll.Exam(
                        sent,
                        born,
                        code,
                        roll.exams.values().stream()
                                .filter(exam -> exam.student == born && exam.code.equals(code))
                                .count()));
        expect(view.student(born), "born");
        insert(
                "exam",
                Map.of(
                        "student", view.student(born).reference(),
                        "course", Objects.requireNonNull(view.courses.get(code)).reference(),
                        "seat", new Value.Int(seat),
                        "grade", grade(seat)));
        sent.about = code;
    }

    private Value grade(long seat) {
        return new Value.Int(roll.enter(new Cell(Cell.Topic.GRADE, seat), sent) * keys.scale());
    }

    private List<Long> seats(boolean areOwn) {
        return view.exams.keySet().stream()
                .filter(seat -> isOwn(roll.exam(seat).made) == areOwn)
                .toList();
    }

    private void regrade(long seat) {
        expect(view.exam(seat).row(), "seat");
        update(view.exam(seat).row(), "grade", grade(seat));
    }

    private void strike(long seat) {
        expect(view.exam(seat).row(), "seat");
        delete(view.exam(seat).row(), roll.exam(seat).student, "exam " + seat);
        sent.then = () -> roll.exam(seat).isGone = true;
    }

    private List<Roll.Exam> struck() {
        return roll.exams.values().stream()
                .filter(exam -> isOwn(exam.made) && exam.isGone && !exam.isResat)
                .filter(exam -> view.students.containsKey(exam.student) && view.courses.containsKey(exam.code))
                .toList();
    }

    private void resit(Roll.Exam exam) {
        enterExam(exam.student, exam.code);
        sent.then = () -> exam.isResat = true;
    }

    private void enrol(long born) {
        Roll.Student student = roll.student(born);
        for (String host : choose(Sets.difference(registries.campuses().keySet(), student.enrolled), 1)) {
            student.everEnrolled.add(host);
            insert("enrolment", Map.of("student", view.student(born).reference(), "campus", new Value.Text(host)));
            sent.students.add(born);
            sent.about = born + " at " + host;
            sent.then = () -> student.enrolled.add(host);
        }
    }

    private List<View.Visit> passingVisits(List<Long> own) {
        return own.stream()
                .flatMap(born -> Sets.difference(roll.student(born).enrolled, roll.student(born).lasting).stream()
                        .map(host -> new View.Visit(born, host)))
                .filter(view.visits::containsKey)
                .toList();
    }

    private void leave(View.Visit visit) {
        delete(
                Objects.requireNonNull(view.visits.get(visit)),
                visit.student(),
                visit.student() + " at " + visit.campus());
        sent.then = () -> roll.student(visit.student()).enrolled.remove(visit.campus());
    }

    private void setText(long born, String column, String letter, Cell.Topic topic) {
        update(view.student(born), column, new Value.Text(letter + roll.enter(new Cell(topic, born), sent)));
    }

    private void expel(long born) {
        delete(view.student(born), born, "student " + born);
        sent.then = () -> roll.student(born).isGone = true;
    }

    private static <T> List<Map.Entry<T, View.Row>> withoutIds(Map<T, View.Row> rows) {
        return rows.entrySet().stream()
                .filter(row -> !row.getValue().reference().isReal())
                .toList();
    }

    /** Where campuses have common courses, half of the others get their ids by being entered too. */
    private void giveId(Map.Entry<?, View.Row> row) {
        long id = roll.next();
        if (registries.commonCourses() > 0 && row.getKey() instanceof String code && code.hashCode() % 2 == 0) {
            insert("course", Map.of("code", new Value.Text(code)));
            sent.about = code + " is entered";
            return;
        }
        update(row.getValue(), "id", new Value.Int(id));
        sent.about = row.getKey() + " is " + id;
        if (row.getKey() instanceof Long born) {
            sent.students.add(born);
            sent.then = () -> roll.ids.put(new View.Visit(born, campus), id);
        }
    }

    /** Returns the first value of the new row's key. */
    private Value insert(String name, Map<String, Value> cells) {
        Table table = Objects.requireNonNull(peer.tables().get(name));
        Map<String, Value> all = new HashMap<>(cells);
        if (table.columns().getFirst().name().equals("id")) {
            all.put("id", new Value.Int(roll.next()));
        }
        Map<Integer, Value> byPosition = new TreeMap<>();
        all.forEach((column, value) -> byPosition.put(table.position(column), value));
        sent.edits.add(new Edit.Insert(table, byPosition));
        return Objects.requireNonNull(byPosition.get(0));
    }

    private void update(View.Row row, String column, Value value) {
        sent.edits.add(
                new Edit.Update(row.table(), row.key(), Map.of(row.table().position(column), value)));
    }

    private void delete(View.Row row, long student, String about) {
        sent.edits.add(new Edit.Delete(row.table(), row.key()));
        sent.students.add(student);
        sent.about = about;
    }

    private void expect(View.Row row, String column) {
        sent.edits.add(
                new Edit.Expect(row.table(), row.key(), Map.of(row.table().position(column), row.get(column))));
    }

    private String wordOf(long seat) {
        return roll.exam(seat).word;
    }

    private <T> List<T> choose(Collection<T> choices, int most) {
        return choose(choices, most, choice -> choice);
    }

    /** Those that its script names, or else some, whose words it notes. */
    private <T> List<T> choose(Collection<T> choices, int most, Function<T, Object> word) {
        if (sent.isScripted) {
            return sent.words.stream()
                    .flatMap(told -> choices.stream()
                            .filter(choice ->
                                    most > 0 && told.equals(word.apply(choice).toString())))
                    .toList();
        }
        List<T> chosen = some(choices, most);
        chosen.forEach(choice -> sent.words.add(word.apply(choice).toString()));
        return chosen;
    }

    private <T> List<T> some(Collection<T> choices, int most) {
        List<T> shuffled = new ArrayList<>(choices);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, Math.min(most, shuffled.size()));
    }

    private int pick(int... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
