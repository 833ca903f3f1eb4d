package org.crosswalk.lab.editions;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.crosswalk.core.lineage.DiskState;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * North, east and a laptop feed south, whose mapping to west is removed with its rows kept. Whatever is entered, changed, restored or lost from then
 * on, west keeps those rows with its own edits, and hears of no later value. {@code -Dseed=N -Dseeds=M} plays other stories.
 *
 * <p>A disk is lost only while all are connected and at rest. The manual says that kept rows can change if it is lost amid a change.
 */
class RandomKeptRowsTest {
    private static final List<String> SOURCES = List.of("north", "east", "laptop", "south");
    private static final List<String> CAMPUSES = List.of("north", "east", "south", "west");
    private static final List<String> FILTERS = List.of("g <> '1'", "g <> '4.6'", "e <> 'e0'", "n = 'ada'");
    private static final List<String> TRUSTS =
            List.of("", "rank = { %s = 5 }", "rank = { %s = -1 }", "distrust = ['%s']", "accept_deletes = ['%s']");
    private static final Map<String, String> SCHEMAS = new TreeMap<>(Map.of(
            "mark DECIMAL(2,0)", "mark DECIMAL(3,1)",
            "name TEXT);", "name TEXT DEFAULT 'unknown');",
            "grade TEXT,", "grade TEXT CHECK (grade <> '9'),",
            "room TEXT", "room TEXT, floor TEXT"));
    private static final List<String> KEPT = List.of(
            copy("south", "west"),
            copy("south", "west", "g <> '1'"),
            copy("south", "west", "south.visit(id: e)"),
            "mapping passes: south.mark(id: e, mark: m), m >= 5 -> west.exam(id: e, grade: CAST(m AS TEXT)).");

    private final List<String> told = new ArrayList<>();
    private final Map<String, String> mappings = new TreeMap<>();
    private final Map<String, MemoryStore> backups = new HashMap<>();
    private final Set<String> offline = new TreeSet<>();
    private final Story story = new Story();
    private Random random = new Random(0);

    static LongStream seeds() {
        long first = Long.getLong("seed", 0);
        return LongStream.range(first, first + Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theyStay(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        story.schema(
                "south",
                "REFERENCES exam);",
                "REFERENCES exam); CREATE TABLE mark (id TEXT PRIMARY KEY, mark DECIMAL(2,0), room TEXT);");
        mappings.put("link", "mapping link: west.visit(id: e) -> south.visit(id: e).");
        mappings.put("visits", "mapping visits: north.visit(id: e) -> south.visit(id: e).");
        mappings.put("laptop", "mapping laptop: laptop.visit(id: e) -> north.visit(id: e).");
        mappings.put("east", "mapping east: east.visit(id: e) -> south.visit(id: e).");
        mappings.put(
                "marks", "mapping marks: north.exam(id: e, grade: g) -> south.mark(id: e, mark: CAST(g AS REAL)).");
        mappings.put("north_south", copy("north", "south"));
        mappings.put("kept", any(KEPT));
        told.add(mappings.get("kept"));
        repeat(3, this::drawMapping);
        repeat(1, this::drawTrust);
        story.apply(texts());
        repeat(10, () -> edit("ada"));
        backUp();

        Map<List<Value>, List<Value>> kept = new HashMap<>(examsOfWest());
        mappings.remove("kept");
        if (random.nextBoolean()) {
            toggle(any(CAMPUSES));
        }
        told.add("the rows are kept");
        story.applyKeepingRows(texts());
        for (int step = 0; step < 12; step++) {
            switch (random.nextInt(10)) {
                case 0, 1 -> edit("LATER");
                case 2 -> regradeAtWest(kept);
                case 3 -> toggle(any(story.network().peers().keySet()));
                case 4 -> backUp();
                case 5 -> loseADisk();
                default -> change();
            }
        }
        List.copyOf(offline).forEach(this::toggle);

        assertThat(examsOfWest())
                .as("seed %s: %s", seed, String.join("\n", told))
                .isEqualTo(kept);
        assertThat(story.heardBy("west").contains("LATER"))
                .as("seed %s: %s", seed, String.join("\n", told))
                .isFalse();
    }

    private void edit(String name) {
        String peer = any(SOURCES);
        String id = "e" + random.nextInt(4);
        String grade = any(List.of("1", "4.6", "7", "9"));
        int dice = random.nextInt(6);
        told.add(peer + (dice == 0 ? " deletes " : dice == 1 ? " enrols " : " enters " + grade + " for ") + id);
        Edit edit = dice == 0
                ? new Edit.Delete(story.table(peer, "exam"), List.of(new Value.Text(id)))
                : dice == 1 ? story.upsert(peer, "visit", id) : story.upsert(peer, "exam", id, grade, name);
        // A delete may find no row, and a grade may break a rule.
        var _ = story.cluster().commit(peer, null, List.of(edit));
        story.settle();
    }

    private void regradeAtWest(Map<List<Value>, List<Value>> kept) {
        List<Value> key = List.of(new Value.Text("e" + random.nextInt(4)));
        if (kept.get(key) instanceof List<Value> row && offline.isEmpty()) {
            told.add("west regrades " + Values.text(key.getFirst()));
            story.grade("west", ((Value.Text) key.getFirst()).value(), "W");
            kept.put(key, List.of(row.getFirst(), new Value.Text("W"), row.getLast()));
        }
    }

    private void change() {
        boolean keepsRows = false;
        switch (random.nextInt(7)) {
            case 0, 1 -> drawTrust();
            case 2, 3 -> drawMapping();
            case 4 -> {
                String old = any(SCHEMAS.keySet());
                told.add("south gets " + SCHEMAS.get(old));
                story.schema("south", requireNonNull(SCHEMAS.get(old)), old)
                        .schema("south", old, requireNonNull(SCHEMAS.get(old)));
            }
            default -> {
                String name = any(mappings.keySet().stream()
                        .filter(each -> each.matches("marks|.*_.*|link"))
                        .toList());
                keepsRows = random.nextInt(3) == 0;
                told.add(name + (keepsRows ? " is removed, and its rows are kept" : " is dropped"));
                mappings.keySet().removeIf(each -> each.equals(name) && !each.equals("link"));
            }
        }
        var _ = keepsRows ? story.applyKeepingRows(texts()) : story.apply(texts());
    }

    private void drawMapping() {
        List<String> ends = any(List.of(
                List.of("north", "south"),
                List.of("east", "south"),
                List.of("south", "north"),
                List.of("south", "east"),
                List.of("laptop", "north"),
                List.of("north", "laptop"),
                List.of("east", "north")));
        String text = random.nextBoolean()
                ? copy(ends.getFirst(), ends.getLast())
                : copy(ends.getFirst(), ends.getLast(), any(FILTERS));
        // A narrower mapping needs a name that none has had.
        mappings.put(String.join("_", ends), text.replaceFirst(":", "_" + told.size() + ":"));
        told.add(text);
    }

    private void drawTrust() {
        String peer = any(List.of("north", "south", "south"));
        String line = any(TRUSTS)
                .replace(
                        "%s",
                        any(SOURCES.stream()
                                .filter(other -> !other.equals(peer))
                                .toList()));
        told.add("trust at " + peer + ": " + line);
        story.trust(peer, line);
    }

    private void toggle(String peer) {
        boolean returns = offline.remove(peer) || !offline.add(peer);
        told.add(peer + (returns ? " is online" : " is offline"));
        var _ = returns ? story.online(peer) : story.offline(peer);
    }

    private void backUp() {
        told.add("all are backed up");
        CAMPUSES.forEach(peer -> backups.put(peer, story.backUp(peer)));
    }

    private void loseADisk() {
        List.copyOf(offline).forEach(this::toggle);
        String peer = any(CAMPUSES);
        if (random.nextBoolean()) {
            told.add(peer + " loses its disk");
            story.loseDisk(peer);
        } else {
            told.add(peer + " is restored");
            long clock = story.host(peer).engine().clock();
            story.host(peer).restore(requireNonNull(backups.get(peer)));
            DiskState.advanceIfRestored(story.host(peer).disk(), clock);
            story.start(peer).online(peer);
        }
    }

    private Map<List<Value>, List<Value>> examsOfWest() {
        return story.host("west").tables().rows("exam");
    }

    private String[] texts() {
        return mappings.values().toArray(String[]::new);
    }

    private <T> T any(Iterable<T> some) {
        List<T> all = ImmutableList.copyOf(some);
        return all.get(random.nextInt(all.size()));
    }

    private static void repeat(int times, Runnable action) {
        for (int i = 0; i < times; i++) {
            action.run();
        }
    }
}
