package org.crosswalk.lab.rights;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.crosswalk.host.definition.RightsReader;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Peer;

/** One seed: a step at a time, with a judgement whenever all is quiet. */
final class Semester implements Observer {
    static final class Broken extends RuntimeException {
        private static final long serialVersionUID = 1;

        final String promise;

        Broken(String promise, String transcript) {
            super(promise + "\n" + transcript);
            this.promise = promise;
        }
    }

    private static final int STEPS_BEFORE_THE_LAPTOPS = 16;
    private static final int STEPS = 70;
    private static final int TRIES = 6;

    private final Random random;
    private final Typist typist;
    private final Faculty faculty;
    private final List<Holder> laptops;
    private final boolean leadsBack;
    /** The laptops make only edits that must be accepted. */
    private final boolean isCareful;
    /** No edit is late and no edition comes, so north's tables have been all that a mapping may select from. */
    private final boolean isOrderly;

    private final StringBuilder transcript = new StringBuilder();
    private final Set<String> away = new HashSet<>();
    private final ListMultimap<Holder, String> committed = ArrayListMultimap.create();
    private final Set<String> accepted = new HashSet<>();
    private final Set<String> everRefused = new HashSet<>();
    private final Set<String> ofLaptops = new HashSet<>();
    /** Words, by peer. */
    private final SetMultimap<String, String> sent = HashMultimap.create();

    private final SetMultimap<String, String> selected = HashMultimap.create();
    /** North's tables when they last had each row. */
    private final Map<Sheets.Name, Sheets> lastWith = new HashMap<>();

    private final SetMultimap<Sheets.Entry, Holder> typedBy = HashMultimap.create();

    /** Who has typed each value while offline, or while something was held. */
    private final SetMultimap<Sheets.Entry, Holder> typedLate = HashMultimap.create();

    private boolean hasHeld;

    Semester(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        typist = new Typist(random);
        laptops = List.of(typist.any(List.of(Holder.PAD, Holder.BOOK)), Holder.TAB);
        isCareful = random.nextInt(4) == 0;
        isOrderly = random.nextInt(4) == 0;
        leadsBack = random.nextBoolean();
        note("seed " + seed + (leadsBack ? ", with a way back to the office" : ""));
        faculty = new Faculty(seed, leadsBack, this);
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        Typist.wordsIn(new String(frame, ISO_8859_1)).forEach(word -> sent.put(to, word));
    }

    /** Returns how many transactions of people and laptops were committed, or throws {@link Broken}. */
    int play() {
        try {
            return playSteps();
        } catch (AssertionError e) {
            throw new Broken("the simulator's own checks", transcript + "BUT " + e.getMessage());
        }
    }

    private int playSteps() {
        for (int step = 0; step < STEPS_BEFORE_THE_LAPTOPS; step++) {
            edit(typist.any(List.of(Holder.OFFICE, Holder.NORTH)));
        }
        for (Holder laptop : laptops) {
            boolean mayDelete = random.nextBoolean();
            note("add " + laptop.name() + (mayDelete ? ", which may delete" : ""));
            faculty.addLaptop(laptop, mayDelete);
        }
        for (int step = 0; step < STEPS; step++) {
            judge();
            step();
        }
        away.stream().sorted().toList().forEach(this::comeOrGo);
        judge();
        loseDisk("north");
        return committed.size()
                - committed.get(Holder.OFFICE).size()
                - committed.get(Holder.NORTH).size();
    }

    private void step() {
        int dice = random.nextInt(100);
        if (dice < 10 && !isOrderly) {
            comeOrGo(typist.any(
                    away.isEmpty()
                            ? List.of("office", laptops.getFirst().name(), "tab")
                            : away.stream().sorted().toList()));
        } else if (dice < 15 && !isOrderly) {
            redefine(random.nextBoolean());
        } else if (dice >= 15 && dice < 18 && away.isEmpty()) {
            loseDisk(typist.any(List.of("north", "office", typist.any(laptops).name())));
        } else {
            edit(typist.any(
                    typist.any(List.of(List.of(Holder.OFFICE, Holder.NORTH), laptops, laptops, Holder.PEOPLE))));
        }
    }

    private void comeOrGo(String peer) {
        boolean goes = away.add(peer) || !away.remove(peer);
        note(peer + (goes ? " goes offline" : " is back"));
        faculty.cluster.host(peer).setOffline(goes);
        faculty.cluster.runUntilQuiet();
    }

    private void redefine(boolean changesRanks) {
        note(changesRanks ? "change the ranks" : "change the default");
        Sheets before = faculty.sheets("north");
        List<String> refused = refused();
        boolean hadHolds = holds("north");
        if (changesRanks) {
            faculty.changeRanks();
        } else {
            faculty.changeDefault();
        }
        Sheets after = faculty.sheets("north");
        // What shows only now may replace a value.
        boolean isMixed = hadHolds || holds("north") || !refused().containsAll(refused);
        for (Sheets.Name row : isMixed ? Set.<Sheets.Name>of() : before.rows().keySet()) {
            if (changesRanks && mayHaveAnotherNumber(row, before, after)) {
                continue;
            }
            for (List<String> column : Lists.partition(Sheets.columnsOf(row.table()), 1)) {
                require(
                        before.cells(row, column).flatMap(Typist::wordsIn).noneMatch(ofLaptops::contains)
                                || after.cells(row, column)
                                        .anyMatch(value -> changesRanks
                                                ? value.isReal()
                                                : before.cells(row, column).anyMatch(value::equals)),
                        "an edition takes back no value of a laptop",
                        before.rows().get(row) + " became " + after.rows().get(row));
            }
        }
    }

    /** A corrected number competes by rank like any value, and takes the student's exams along. */
    private static boolean mayHaveAnotherNumber(Sheets.Name row, Sheets before, Sheets after) {
        Sheets.Name student = new Sheets.Name(Sheets.STUDENT, row.key().subList(0, 1));
        return before.rows().containsKey(student) && !after.rows().containsKey(student);
    }

    private void loseDisk(String peer) {
        note(peer + " loses its disk");
        List<Object> before = List.of(refused(), faculty.sheets("north"), faculty.sheets("west"));
        faculty.cluster.host(peer).wipe();
        faculty.cluster.host(peer).start();
        faculty.cluster.runFor(3 * Cluster.QUIET_MS);
        faculty.cluster.runUntilQuiet();
        List<Object> after = List.of(refused(), faculty.sheets("north"), faculty.sheets("west"));
        require(after.equals(before), "a lost disk changes nothing", before + "\n" + after);
    }

    private void edit(Holder author) {
        Sheets before = faculty.sheets("north");
        boolean isInformed = !away.contains(author.peer()) && !holds("north") && !holds(author.peer());
        boolean wasRefused = refused().stream().anyMatch(committed.get(author)::contains);
        for (int tries = 0; tries < TRIES; tries++) {
            List<Edit> edits = draw(author);
            if (!edits.isEmpty()
                    && faculty.cluster.commit(author.peer(), null, edits) instanceof Outcome.Committed done) {
                committed.put(author, done.transaction());
                edits.stream().flatMap(Typist::entries).forEach(entry -> typedBy.put(entry, author));
                if (!isInformed) {
                    edits.stream().flatMap(Typist::entries).forEach(entry -> typedLate.put(entry, author));
                }
                List<String> typed = edits.stream().map(Typist::describe).toList();
                Typist.wordsIn(typed).filter(_ -> author.isLaptop()).forEach(word -> {
                    ofLaptops.add(word);
                    selected.put(author.name(), word);
                });
                faculty.cluster.runUntilQuiet();
                note(author.name() + " " + done.transaction() + " " + typed
                        + (refused().contains(done.transaction()) ? " is refused" : ""));
                if (isInformed && !author.rights().isEmpty() && !holds("north")) {
                    judgeChanges(
                            author,
                            before,
                            faculty.sheets("north"),
                            wasRefused || edits.stream().anyMatch(Typist::freesAKey),
                            edits.getFirst() instanceof Edit.Undo);
                }
                return;
            }
        }
    }

    private List<Edit> draw(Holder author) {
        Peer peer = faculty.peer(author.peer());
        Sheets seen = faculty.sheets(author.peer());
        List<String> recent = committed.get(author).reversed().stream().limit(3).toList();
        List<Edit> edits = new ArrayList<>();
        if (isCareful && author.isLaptop()) {
            edits.addAll(typist.carefulEdit(peer, seen));
        } else if (!recent.isEmpty() && random.nextInt(refused().contains(recent.getFirst()) ? 2 : 6) == 0) {
            edits.add(typist.undo(typist.any(recent), peer, seen));
        } else {
            do {
                edits.addAll(typist.edit(author, peer, seen));
            } while (random.nextInt(4) == 0);
        }
        // The office would keep its copy under two keys, and mappings would take an edit of one to the other.
        edits.removeIf(edit -> leadsBack && author.equals(Holder.OFFICE) && Typist.changesAKey(edit));
        if (author.isPerson()) {
            edits.add(new Edit.Author(RightsReader.read(
                    author.name(), author.words(), peer, problem -> require(false, "a right is understood", problem))));
        }
        return edits;
    }

    /** A row that goes, and does not only get another key, must have no value that its author may not write. A laptop needs only the key for that. */
    private void judgeChanges(Holder author, Sheets before, Sheets after, boolean mayReuseAKey, boolean isUndo) {
        boolean hasNewKey = !before.rows().keySet().containsAll(after.rows().keySet());
        for (Sheets.Name row : Sets.union(before.rows().keySet(), after.rows().keySet())) {
            List<Sheets> having = Stream.of(before, after)
                    .filter(sheets -> sheets.rows().containsKey(row))
                    .toList();
            if (isUndo && author.isLaptop() && !before.rows().containsKey(row) && mayBringBack(author, row, after)) {
                continue;
            }
            if (isUndo && author.isLaptop() && having.size() == 2 && mayUncover(author, row, before, after)) {
                continue;
            }
            boolean isDeleted = author.isPerson() && !hasNewKey && !after.rows().containsKey(row);
            List<String> changed = Sheets.columnsOf(row.table()).stream()
                    .filter(column -> having.size() == 2
                            ? !before.cells(row, List.of(column))
                                    .toList()
                                    .equals(after.cells(row, List.of(column)).toList())
                            : isDeleted
                                    && before.cells(row, List.of(column))
                                            .flatMap(Typist::wordsIn)
                                            .findAny()
                                            .isPresent())
                    .toList();
            require(
                    (having.size() == 2
                                    && (changed.isEmpty() || (mayReuseAKey && author.mayWrite(before, row, List.of()))))
                            || having.stream().allMatch(sheets -> author.mayWrite(sheets, row, changed)),
                    (author.isPerson() ? "a person" : "a laptop") + " changes only what its rights say",
                    before.rows().get(row) + " became " + after.rows().get(row));
        }
    }

    /**
     * Whether the row was within the laptop's rights when it last showed, and each cell is back as it was then, or has what somebody else typed
     * before hearing of the delete. The laptop is sent nothing of such an edit.
     */
    private boolean mayBringBack(Holder laptop, Sheets.Name row, Sheets after) {
        return lastWith.get(row) instanceof Sheets last
                && laptop.mayWrite(last, row, List.of())
                && Sets.difference(after.entries(row), last.entries(row)).stream()
                        .allMatch(entry -> typedLate.get(entry).stream().anyMatch(author -> !author.equals(laptop)));
    }

    /**
     * Whether the laptop has only taken back values that it had typed offline within its rights, each for one that somebody else had typed.
     * A value that puts the row outside its rights is never sent to it, and it is judged by what it was sent.
     */
    private boolean mayUncover(Holder laptop, Sheets.Name row, Sheets before, Sheets after) {
        Set<Sheets.Entry> gone = Sets.difference(before.entries(row), after.entries(row));
        List<String> columns = gone.stream()
                .map(entry -> Sheets.columnsOf(row.table()).get(entry.column()))
                .toList();
        return laptop.mayWrite(before, row, columns)
                && gone.stream().allMatch(entry -> typedLate.containsEntry(entry, laptop))
                && Sets.difference(after.entries(row), before.entries(row)).stream()
                        .allMatch(entry -> typedBy.get(entry).stream().anyMatch(author -> !author.equals(laptop)));
    }

    private void judge() {
        Sheets now = faculty.sheets("north");
        now.rows().keySet().forEach(row -> lastWith.put(row, now));
        List<String> refused = refused();
        // A refusal also leaves the list while later edits replace it.
        everRefused.addAll(refused);
        require(refused.stream().noneMatch(accepted::contains), "what was accepted stays so", refused);
        require(!isCareful || hasHeld || refused.isEmpty(), "an edit within the rights is accepted", refused);
        // What is held is passed on, and a laptop may show a row that it has been told is gone.
        hasHeld |= holds("north") || laptops.stream().map(Holder::name).anyMatch(this::holds);
        for (Holder laptop : laptops) {
            if (away.isEmpty()) {
                committed.get(laptop).stream()
                        .filter(txn -> !everRefused.contains(txn))
                        .forEach(accepted::add);
            }
            laptop.readable(faculty.sheets("north"))
                    .flatMap(Typist::wordsIn)
                    .forEach(word -> selected.put(laptop.name(), word));
            Set<String> leaked = Sets.difference(sent.get(laptop.name()), selected.get(laptop.name()));
            require(
                    !isOrderly || hasHeld || leaked.isEmpty(),
                    "a laptop is sent only what is selected",
                    laptop.name() + leaked);
        }
    }

    private List<String> refused() {
        return faculty.held("north").stream()
                .filter(Semester::isRefusal)
                .map(Hold::transaction)
                .toList();
    }

    private boolean holds(String peer) {
        return !faculty.held(peer).stream().allMatch(Semester::isRefusal);
    }

    private static boolean isRefusal(Hold hold) {
        return hold.reason().equals("forbidden");
    }

    private void note(String line) {
        transcript.append(line).append('\n');
    }

    private void require(boolean isKept, String promise, Object detail) {
        if (!isKept) {
            throw new Broken(promise, (transcript + "BUT " + detail).replaceAll("Text\\[value=(.*?)]", "$1"));
        }
    }
}
