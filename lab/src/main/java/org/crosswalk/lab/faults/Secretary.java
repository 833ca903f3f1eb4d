package org.crosswalk.lab.faults;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.simulation.script.Change;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.value.Value;

/**
 * Keeps a few {@link ReportCard}s at one peer: regrades, clears, renumbers, deletes and enters them again, and undoes that. The pupil
 * of her first file stays, and any peer that has her puts one note on both her marks.
 */
final class Secretary {
    static final int FILES = 3;

    private static final int NUMBERS_OF_A_FILE = 3;
    private static final int LONGEST_PAUSE_MS = 1_500;

    private enum Task {
        NOTE,
        UNDO,
        REGRADE,
        CLEAR,
        RENUMBER,
        DELETE,
        ENTER;

        static final List<Task> OF_A_FIRST_FILE = List.of(NOTE, UNDO, REGRADE, CLEAR);
    }

    private final Host host;
    private final int firstFile;
    private final Cluster cluster;
    private final Logbook logbook;
    private final VirtualSaboteur saboteur;
    private final SplittableRandom random;
    /** By file: its last transaction, if that may be undone. */
    private final Map<Long, String> last = new HashMap<>();

    private long entry;
    private long wipes;

    Secretary(
            Host host, int place, Cluster cluster, Logbook logbook, VirtualSaboteur saboteur, SplittableRandom random) {
        this.host = host;
        this.cluster = cluster;
        this.logbook = logbook;
        this.saboteur = saboteur;
        this.random = random;
        firstFile = place * FILES;
        entry = place;
    }

    void work() {
        cluster.after(random.nextInt(LONGEST_PAUSE_MS), () -> {
            if (saboteur.isWiping(host) || !host.isUp()) {
                work();
                return;
            }
            takeStock();
            if (!saboteur.isOver()) {
                entry += 2 * Ring.MOST_CAMPUSES;
                workOn(firstFile + random.nextInt(FILES));
            } else if (!saboteur.isDone()) {
                work();
            }
        });
    }

    /** A lost disk takes no more than status had counted. */
    private void takeStock() {
        List<Logbook.Wipe> own = logbook.wipes.stream()
                .filter(wipe -> wipe.peer().equals(host.name()))
                .toList();
        long mayLose = own.stream()
                .skip(wipes)
                .mapToLong(wipe -> wipe.saidOnOneDisk() - wipe.lost().size())
                .sum();
        wipes = own.size();
        if (mayLose > 0) {
            last.clear();
            Map<Long, ReportCard> shown = ReportCard.allIn(host.read());
            for (long file = firstFile; file < firstFile + FILES; file++) {
                List<ReportCard> history = logbook.history(file);
                while (history.size() > 1
                        && !history.getLast().equals(shown.getOrDefault(file, ReportCard.NONE))
                        && mayLose-- > 0) {
                    history.removeLast();
                }
            }
        }
    }

    private void workOn(long file) {
        List<ReportCard> history = logbook.history(file);
        ReportCard now = history.getLast();
        List<Task> tasks = file == firstFile ? Task.OF_A_FIRST_FILE : List.of(Task.values());
        Value self = new Value.Int(entry);
        Value number = new Value.Int(file * NUMBERS_OF_A_FILE + random.nextInt(NUMBERS_OF_A_FILE));
        switch (now.equals(ReportCard.NONE) && !last.containsKey(file)
                ? Task.ENTER
                : now.equals(ReportCard.NONE) ? any(List.of(Task.ENTER, Task.UNDO)) : any(tasks)) {
            case NOTE -> note();
            case UNDO -> undo(file, history.get(history.size() - 2));
            case REGRADE -> update(file, now, ReportCard.of(now.number(), self, withOne(now.points(), self)));
            case CLEAR -> update(file, now, ReportCard.of(now.number(), self, withOne(now.points(), Value.NULL)));
            case RENUMBER -> update(file, now, ReportCard.of(number, self, now.points()));
            case DELETE -> write(file, ReportCard.NONE, now.deletes());
            case ENTER -> {
                // Under another number she could rightly show while her delete still waits.
                Value again = now.equals(ReportCard.NONE) && history.size() > 1
                        ? history.get(history.size() - 2).number()
                        : number;
                ReportCard next = ReportCard.of(again, self, Collections.nCopies(ReportCard.SUBJECTS.size(), self));
                write(
                        file,
                        next,
                        Stream.concat(now.deletes().stream(), next.inserts(Ring.index(host.name()), file).stream())
                                .toList());
            }
        }
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private List<Value> withOne(List<Value> points, Value value) {
        List<Value> changed = new ArrayList<>(points);
        changed.set(random.nextInt(points.size()), value);
        return changed;
    }

    private void update(long file, ReportCard now, ReportCard next) {
        write(file, next, now.updatesTo(next));
    }

    private void write(long file, ReportCard next, List<Change> changes) {
        boolean mayBeUndone = file != firstFile || logbook.history(file).size() > 1;
        send(edits(changes), transaction -> {
            logbook.history(file).add(next);
            if (mayBeUndone) {
                last.put(file, transaction);
            }
        });
    }

    private void undo(long file, ReportCard before) {
        if (last.remove(file) instanceof String transaction) {
            send(List.of(new Edit.Undo(transaction, null, List.of())), undo -> {
                ReportCard again = new ReportCard(before.pupils(), before.marks());
                logbook.history(file).add(again);
                logbook.undos.put(again, undo);
            });
        } else {
            work();
        }
    }

    private void note() {
        List<ReportCard> staying = ReportCard.allIn(host.read()).entrySet().stream()
                .filter(each ->
                        each.getKey() % FILES == 0 && !each.getValue().pupils().isEmpty())
                .map(Map.Entry::getValue)
                .toList();
        if (staying.isEmpty()) {
            work();
            return;
        }
        Value number = any(staying).number();
        send(
                edits(ReportCard.SUBJECTS.stream()
                        .map(subject -> new Change(
                                Change.Op.UPDATE,
                                "mark",
                                List.of(number, subject),
                                Map.of("note", new Value.Int(entry))))
                        .toList()),
                _ -> {});
    }

    private List<Edit> edits(List<Change> changes) {
        return changes.stream()
                .map(change -> change.toEdit(host.tables().peer()))
                .toList();
    }

    private void send(List<Edit> edits, Consumer<String> committed) {

        saboteur.requests.send(host, "office-" + entry, _ -> edits, answer -> {
            if (!(answer instanceof Outcome.Committed done)) {
                throw new AssertionError(host.name() + " answered " + answer + " to its secretary's entry " + entry);
            }
            committed.accept(done.transaction());
            work();
        });
    }
}
