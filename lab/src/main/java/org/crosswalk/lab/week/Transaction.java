package org.crosswalk.lab.week;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A transaction as a clerk writes it, with what the model expects of it. */
final class Transaction {
    record Answer(String transaction, String stamp) {}

    /** @param newVisits of its student, so far */
    record Effect(Kind kind, Reach reach, List<NewVisit> newVisits) {}

    final Campus origin;
    final List<Edit> edits = new ArrayList<>();

    /** One for each edit. */
    final List<Effect> effects = new ArrayList<>();

    /** It must commit after the earlier transactions about these students, as the model assumes that order. */
    final List<Student> students = new ArrayList<>();

    /** Likewise after the earlier ones about these entries of the catalogue. */
    final List<Integer> programmes = new ArrayList<>(0);

    /** Those that it begins. */
    final List<NewVisit> newVisits = new ArrayList<>(0);

    /** The campuses that rightly hold it. */
    final BitSet heldAt = new BitSet(0);

    /** The grade that it and one other transaction both set, and nothing else: the earlier of the two may lose. */
    @Nullable
    Grade contested;

    /** The placeholders that its edits name, which must be asked for first. */
    final List<Lookup> lookups = new ArrayList<>();
    /** The transaction that it undoes, which must be answered first. */
    @Nullable
    Transaction undone;
    /** Completes when it has been answered or refused. */
    final CompletableFuture<Void> done = new CompletableFuture<>();
    /** Tells the model what only the answer can say. */
    Consumer<Answer> onAnswer = _ -> {};

    long dueNanos;
    long answeredNanos;

    /** Null until it is acknowledged. */
    volatile @Nullable Answer answer;

    Transaction(Campus origin) {
        this.origin = origin;
    }

    void beginVisit(Student student, Campus host) {
        newVisits.add(new NewVisit(host.index()));
        student.newVisits = Stream.concat(student.newVisits.stream(), Stream.of(newVisits.getLast()))
                .toList();
    }

    void add(Kind kind, Edit edit, Reach reach) {
        add(edit, new Effect(kind, reach, List.of()));
    }

    void add(Edit edit, Effect effect) {
        edits.add(edit);
        effects.add(effect);
        if (edit.key() != null && edit.key().get("id") instanceof Lookup lookup) {
            lookups.add(lookup);
        }
    }

    /** Adds an edit at the student's home. */
    void add(Kind kind, Edit edit, Student student) {
        add(edit, new Effect(kind, student.route.reachFrom(Route.HOME), student.newVisits));
        students.add(student);
    }

    int size() {
        return edits.size();
    }
}
