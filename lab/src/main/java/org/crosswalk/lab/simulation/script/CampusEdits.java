package org.crosswalk.lab.simulation.script;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** Draws what a registrar does at a {@link Campus}: registrations, sheets of grades, corrections and the like. */
final class CampusEdits {
    private static final List<String> LETTERS = List.of("C", "B", "A");

    private final Dice dice;
    private final Network network;
    private final Tables shown;
    private final List<Change> changes = new ArrayList<>();

    private CampusEdits(Dice dice, Network network, Tables shown) {
        this.dice = dice;
        this.network = network;
        this.shown = shown.copy();
    }

    static List<Change> drawn(Dice dice, Network network, Tables shown) {
        CampusEdits edits = new CampusEdits(dice, network, shown);
        if (shown.peer().tables().containsKey("scale")) {
            edits.fillScale();
        }
        if (edits.changes.isEmpty() || dice.chance(30)) {
            for (int left = dice.among(1, 1, 2); left > 0; left--) {
                edits.drawTask();
            }
        }
        return edits.changes.isEmpty() ? RandomEdits.drawn(dice, shown) : edits.changes;
    }

    private void drawTask() {
        int roll = dice.between(1, 100);
        if (shown.rows("student").isEmpty() || roll <= 12) {
            register();
        } else if (shown.rows("exam").isEmpty() || roll <= 35) {
            enterSheet();
        } else if (roll <= 60) {
            for (int left = dice.between(1, 3); left > 0; left--) {
                update("exam", "grade", grade());
            }
        } else if (roll <= 70) {
            delete("exam");
        } else if (roll <= 75) {
            delete("enrolment");
        } else if (roll <= 80) {
            enrol(anyKey("student").orElseThrow().getFirst(), dice.oneOf(campuses()));
        } else if (roll <= 84) {
            update("student", "email", number(9));
        } else if (roll <= 90) {
            update("course", table("course").position("credits") < 0 ? "title" : "credits", number(3));
        } else if (roll <= 95) {
            giveId(hasOfferings() ? dice.among("student", "course", "offering") : dice.among("student", "course"));
        }
    }

    /** A letter that is left out, or still has a placeholder for its points, may be entered later. */
    private void fillScale() {
        for (int band = 0; band < LETTERS.size(); band++) {
            List<Value> key = List.of(new Value.Text(LETTERS.get(band)));
            List<Value> row = shown.rows("scale").get(key);
            if (dice.chance(row == null || !row.getLast().isReal() ? 90 : 3)) {
                upsert("scale", key, Map.of("points", new Value.Int(2 * band + dice.among(1, 1, 2))));
            }
        }
    }

    /** Students miss different campuses, so the grades of one sheet take different routes. */
    private void register() {
        for (int left = dice.between(1, 2); left > 0; left--) {
            Value number = number(4);
            Value student = enter("student", number, Map.of("email", dice.chance(85) ? number : number(9)));
            int percent = dice.among(70, 85, 100, 100);
            campuses().stream().filter(_ -> dice.chance(percent)).forEach(campus -> enrol(student, campus));
        }
        if (dice.chance(40)) {
            enterSheet();
        }
    }

    private void enterSheet() {
        Value course = anyKey("course")
                .filter(_ -> dice.chance(60))
                .map(List::getFirst)
                .orElseGet(() -> enter("course", number(3), Map.of("title", number(2), "credits", number(2))));
        Value examined = hasOfferings() ? offeringOf(course) : course;
        Value credits = number(2);
        for (List<Value> student : List.copyOf(shown.rows("student").keySet())) {
            if (dice.chance(80)) {
                upsert(
                        "exam",
                        List.of(student.getFirst(), examined),
                        Map.of(
                                "grade",
                                grade(),
                                "credits",
                                dice.chance(90) ? credits : number(2),
                                "examiner",
                                number(2)));
            }
        }
    }

    private boolean hasOfferings() {
        return shown.peer().tables().containsKey("offering");
    }

    /** Enters one under a free id if the course has none. */
    private Value offeringOf(Value course) {
        for (List<Value> offering : shown.rows("offering").values()) {
            if (offering.getLast().equals(course)) {
                return offering.getFirst();
            }
        }
        int id = 1;
        while (shown.rows("offering").containsKey(List.of(new Value.Int(id)))) {
            id++;
        }
        upsert("offering", List.of(new Value.Int(id)), Map.of("course", course));
        return new Value.Int(id);
    }

    /** Gives a visitor a real id: by entering the row again under its UNIQUE value, or by editing its key. */
    private void giveId(String name) {
        anyKey(name).filter(key -> !key.getFirst().isReal()).ifPresent(key -> {
            List<Value> row = Objects.requireNonNull(shown.rows(name).get(key));
            // A student without a surrogate id has no column to be entered under.
            if (dice.chance(50) && row.size() > 2) {
                enter(name, row.get(1), Map.of("email", row.get(2), "title", row.get(2), "credits", row.getLast()));
            } else {
                changes.add(new Change(
                        Change.Op.UPDATE,
                        name,
                        key,
                        Map.of(table(name).columns().getFirst().name(), number(4))));
            }
        });
    }

    /** Enters a student or a course, and returns its key, which mostly equals the natural one. */
    private Value enter(String name, Value natural, Map<String, Value> cells) {
        boolean hasIds = table(name).position("id") >= 0;
        Value key = hasIds && dice.chance(15) ? number(4) : natural;
        Map<String, Value> all = new TreeMap<>(cells);
        if (hasIds) {
            all.put(table(name).columns().get(1).name(), natural);
        }
        upsert(name, List.of(key), all);
        return key;
    }

    private void enrol(Value student, String campus) {
        upsert("enrolment", List.of(student, new Value.Text(campus)), Map.of());
    }

    /** Leaves out the cells that this campus has no column for. */
    private void upsert(String name, List<Value> key, Map<String, Value> cells) {
        Map<String, Value> known = new TreeMap<>(cells);
        known.keySet().removeIf(column -> table(name).position(column) < 0);
        add(new Change(Change.Op.UPSERT, name, key, known));
    }

    private void update(String name, String column, Value value) {
        anyKey(name).ifPresent(key -> add(new Change(Change.Op.UPDATE, name, key, Map.of(column, value))));
    }

    private void delete(String name) {
        anyKey(name).ifPresent(key -> add(new Change(Change.Op.DELETE, name, key, Map.of())));
    }

    private void add(Change change) {
        changes.add(change);
        shown.apply(change.effectOn(shown));
    }

    private Optional<List<Value>> anyKey(String name) {
        List<List<Value>> keys = List.copyOf(shown.rows(name).keySet());
        return keys.isEmpty() ? Optional.empty() : Optional.of(dice.oneOf(keys));
    }

    private Value grade() {
        int score = dice.between(1, 6);
        Table exam = table("exam");
        return switch (exam.columns().get(exam.position("grade")).type().kind()) {
            case TEXT -> new Value.Text(LETTERS.get((score - 1) / 2));
            case DECIMAL -> Values.number("0." + score);
            default -> new Value.Int(score);
        };
    }

    private Value number(int most) {
        return new Value.Int(dice.between(1, most));
    }

    private List<String> campuses() {
        return List.copyOf(network.peers().keySet());
    }

    private Table table(String name) {
        return Objects.requireNonNull(shown.peer().tables().get(name));
    }
}
