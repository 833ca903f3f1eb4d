package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.crosswalk.core.program.Taint;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** South's items, told one event at a time. Its students come from north, and go back there with its exams. */
class InvariantsTest {
    private static final int NAME = 1;
    private static final long FROM_NORTH = 7;
    private static final List<Value> R1 = List.of(new Value.Text("R1"));
    private static final List<Value> R2 = List.of(new Value.Text("R2"));

    private record Item(Rel rel, List<Value> key) {}

    private record Past(NavigableMap<Tau, Map<Item, State>> moments) implements World {
        @Override
        public State state(Rel rel, List<Value> key) {
            return moments.lastEntry().getValue().getOrDefault(new Item(rel, key), State.EMPTY);
        }

        @Override
        public List<List<Value>> find(Access access, List<Value> values) {
            return moments.lastEntry().getValue().keySet().stream()
                    .filter(item -> item.rel == access.rel()
                            && access.entries(item.key, state(item.rel, item.key))
                                    .contains(values))
                    .map(Item::key)
                    .toList();
        }

        @Override
        public World before(Tau txn) {
            return new Past(moments.headMap(txn, false));
        }
    }

    private final Plan plan = plan();
    private final Rel student = plan.rel("student");
    private final Rel exam = plan.rel("exam");
    private final Past world = new Past(new TreeMap<>(Map.of(Tau.NONE, Map.of())));

    @Test
    void anExamThatNamesItsStudentDoesNotStateHer() {
        tell(student, R1, south(10), State.OWN, State.START, row(south(10), south(10), 0, "Ada"));
        tell(exam, R1, south(20), State.OWN, State.START, row(south(20), south(20), 0, "late"));

        List<Given> given = new Speaker(plan, world, exam, R1, false, south(20))
                .step(Said.NOTHING, Said.NOTHING, 3)
                .claims();

        assertThat(given)
                .filteredOn(one -> one.claim().isForReaders())
                .map(one -> plan.head(one.head()).atom.table().name())
                .containsExactly("exam");
    }

    @Test
    void aNewcomerHasNoCorrectionOfADeletedStudent() {
        Claim ada = hearOfAda();
        correct(south(20));
        tell(student, R1, north(30), FROM_NORTH, State.END, ada.ended(true));
        hearOfBob(north(30));

        assertThat(nameOf(R1)).isEqualTo(new Value.Text("Bob"));
    }

    @Test
    void aLateCorrectionFollowsANewNumberPastItsNextOwner() {
        renumber(hearOfAda(), north(20));
        hearOfBob(north(30));
        correct(south(40));

        assertThat(List.of(nameOf(R1), nameOf(R2))).containsExactly(new Value.Text("Bob"), new Value.Text("Adah"));
        assertThat(tables().orphans(student, R1)).isEmpty();
    }

    @Test
    void aCorrectionThatFindsNoRowIsAnOrphan() {
        tell(student, R1, north(20), FROM_NORTH, State.END, hearOfAda().ended(true));
        correct(south(30));

        assertThat(tables().orphans(student, R1)).map(Mark::stamp).containsExactly(south(30));
    }

    @Test
    void anExamChangesHandsOnlyWhenItsStudentsOldNumberIsTaken() {
        Claim ada = hearOfAda();
        tell(exam, R1, south(20), State.OWN, State.START, row(south(20), south(20), 0, "late"));
        renumber(ada, north(30));
        assertThat(hasChangedHands()).isFalse();

        hearOfBob(north(40));

        assertThat(hasChangedHands()).isTrue();
    }

    private boolean hasChangedHands() {
        return new PassedKeys(tables(), world)
                .hasChangedHands(
                        requireNonNull(tables().row(exam, R1)),
                        exam.table.foreignKeys().getFirst());
    }

    private Claim hearOfAda() {
        Claim ada = row(north(10), north(10), 0, "Ada");
        tell(student, R1, north(10), FROM_NORTH, State.START, ada);
        return ada;
    }

    private void hearOfBob(Tau stamp) {
        tell(student, R1, stamp, FROM_NORTH, State.START, row(stamp, stamp, 0, "Bob"));
    }

    private void renumber(Claim ada, Tau stamp) {
        tell(student, R1, stamp, FROM_NORTH, State.END, ada.ended(true));
        tell(student, R2, stamp, FROM_NORTH, State.START, row(ada.birth(), stamp, Claim.MOVED, "Ada"));
    }

    private void correct(Tau stamp) {
        Mark mark = new Mark(north(10), NAME, cell("Adah", Cell.Verb.CORRECTION, stamp));
        tell(student, R1, stamp, State.OWN, State.EDIT, mark.asClaim(student.width, north(10)));
    }

    private Claim row(Tau birth, Tau stamp, int flags, String text) {
        Cell cell = cell(text, Cell.Verb.INSERT, stamp);
        return new Claim(
                birth, cell, List.of(), stamp, stamp.origin() == plan.self ? 0 : 1, flags, Tau.NONE, new Cell[] {
                    null, cell
                });
    }

    private static Cell cell(String text, Cell.Verb verb, Tau stamp) {
        return new Cell(
                new Value.Text(text),
                Cell.Kind.ENTERED,
                verb,
                stamp,
                stamp,
                Stamps.of(stamp),
                Stamps.of(stamp),
                Taint.NONE,
                Route.EMPTY,
                Tau.NONE,
                null);
    }

    private void tell(Rel rel, List<Value> key, Tau stamp, long source, int kind, Claim body) {
        Map<Item, State> items = new HashMap<>(world.moments.lastEntry().getValue());
        items.put(new Item(rel, key), world.state(rel, key).next(rel, stamp, source, kind, body));
        world.moments.put(stamp, items);
    }

    private Value nameOf(List<Value> key) {
        return requireNonNull(tables().row(student, key)).values()[NAME];
    }

    private Tables tables() {
        return new Tables(plan, world);
    }

    private Tau north(long ms) {
        return Tau.stamp(Tau.clockAt(ms), plan.peer("north"));
    }

    private Tau south(long ms) {
        return Tau.stamp(Tau.clockAt(ms), plan.self);
    }

    private static Plan plan() {
        Map<String, String> files = new TreeMap<>();
        for (String peer : List.of("north", "south")) {
            files.put("peers/" + peer + "/peer.toml", "api = \"%s:7001\"\nlink = \"%1$s:8001\"".formatted(peer));
            files.put("peers/" + peer + "/schema.sql", """
                    CREATE TABLE student (no TEXT PRIMARY KEY, name TEXT);
                    CREATE TABLE exam (student TEXT PRIMARY KEY REFERENCES student, remark TEXT);
                    """);
        }
        files.put("mappings/all.map", """
                mapping out: north.student(no: n, name: a) -> south.student(no: n, name: a).
                mapping back: south.student(no: n, name: a) -> north.student(no: n, name: a).
                mapping exams: south.exam(student: n, remark: r) -> north.student(no: n), north.exam(student: n, remark: r).
                """);
        return new Plan(NetworkReader.read(files), "south", new byte[32], new byte[32]);
    }
}
