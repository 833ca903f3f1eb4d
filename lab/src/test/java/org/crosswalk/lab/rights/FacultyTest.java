package org.crosswalk.lab.rights;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** Stories of {@link Semester}, shrunk. A seed tells another after any change of what the peers show. */
class FacultyTest implements Observer {
    private final Faculty faculty = new Faculty(1, false, this);

    @Test
    void newRanksRefuseNoInsertThatThenSpellsOutItsDefault() {
        String mistake = commit("office", put("office", Sheets.STUDENT, Map.of(0, "s4")));
        commit("north", put("north", Sheets.EXAM, Map.of(0, "s4", 1, "C2", 2, "B", 4, "final")));
        commit("office", new Edit.Undo(mistake, null, List.of()));
        commit("office", put("office", Sheets.STUDENT, Map.of(0, "s3", 2, "Law")));
        faculty.addLaptop(Holder.TAB, false);
        commit("tab", new Edit.Update(table("tab", Sheets.STUDENT), key("s3"), texts(Map.of(0, "s4"))));
        commit(
                "tab",
                new Edit.Expect(table("tab", Sheets.EXAM), key("s4", "C2"), null, true, null),
                put("tab", Sheets.EXAM, Map.of(0, "s4", 1, "C2", 2, "A")));
        faculty.changeRanks();
        assertThat(faculty.held("north")).extracting(Hold::reason).doesNotContain("forbidden");
    }

    @Test
    void aLaptopCannotDeleteItsExamOnceAnotherHasMovedThatOutOfItsRights() {
        commit(
                "north",
                put("north", Sheets.STUDENT, Map.of(0, "s1", 2, "Law")),
                put("north", Sheets.STUDENT, Map.of(0, "s2", 2, "Medicine")));
        faculty.addLaptop(Holder.TAB, true);
        commit("tab", put("tab", Sheets.EXAM, Map.of(0, "s1", 1, "C1", 2, "A")));
        commit("north", new Edit.Update(table("north", Sheets.EXAM), key("s1", "C1"), texts(Map.of(0, "s2"))));
        List<Edit> delete = List.of(new Edit.Delete(table("tab", Sheets.EXAM), key("s1", "C1")));
        assertThat(faculty.cluster.commit("tab", null, delete)).isInstanceOf(Outcome.Refused.class);
    }

    private String commit(String peer, Edit... edits) {
        Outcome outcome = faculty.cluster.commit(peer, null, List.of(edits));
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        faculty.cluster.runUntilQuiet();
        return ((Outcome.Committed) outcome).transaction();
    }

    private Edit put(String peer, String table, Map<Integer, String> cells) {
        return new Edit.Upsert(table(peer, table), texts(cells));
    }

    private Table table(String peer, String name) {
        return requireNonNull(faculty.peer(peer).tables().get(name));
    }

    private static Map<Integer, Value> texts(Map<Integer, String> cells) {
        return Maps.transformValues(cells, Value.Text::new);
    }

    private static List<Value> key(String... parts) {
        return Stream.of(parts).<Value>map(Value.Text::new).toList();
    }
}
