package org.crosswalk.core.admission.waiting;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosswalk.core.admission.reach.GuardCopies;
import org.crosswalk.core.admission.reach.Guards;
import org.crosswalk.core.admission.reach.Reach;
import org.crosswalk.core.delivery.Words;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Value;

/**
 * Tells the network which of this peer's tables of guard rows have each subject's rows from one source: one neighbour, or own edits. It takes
 * that back for good when, say, a visitor is enrolled here at a further campus. {@link GuardCopies} relies on it.
 */
final class SingleSources {
    private static final int PAGE = 256;

    private final Plan plan;
    private final Rows rows;
    private final Words words;

    /** The tables that it has spoken for, by their subjects. */
    private final List<Access> watched;

    SingleSources(Plan plan, Rows rows, Words words, Guards guards) {
        this.plan = plan;
        this.rows = rows;
        this.words = words;
        Map<Integer, Boolean> getsOnlyCopies = new HashMap<>();
        Reach.headsToHere(plan)
                .forEach(head ->
                        getsOnlyCopies.merge(head.table, GuardCopies.copiedBy(head) != null, Boolean::logicalAnd));
        watched = guards.bySubjects()
                .filter(access -> getsOnlyCopies.getOrDefault(access.rel().id, false))
                .toList();
        for (Rel rel : plan.tables) {
            if (words.hasSingleSources(rel.id) && watched.stream().noneMatch(access -> access.rel() == rel)) {
                words.overrule(rel.id);
            }
        }
        watched.stream()
                .filter(access -> !words.hasSingleSources(access.rel().id))
                .forEach(this::checkAll);
    }

    private void checkAll(Access bySubject) {
        Rel rel = bySubject.rel();
        for (List<Row> page = rows.page(rel, null, PAGE);
                !page.isEmpty() && !words.isOverruled(rel.id);
                page = rows.page(rel, page.getLast().id, PAGE)) {
            check(bySubject, page.stream().map(row -> subject(bySubject, row.key)));
            rows.trim();
        }
        words.vouchForSources(rel.id);
    }

    private static Value subject(Access bySubject, List<Value> key) {
        return key.get(bySubject.rel().keyPlace[bySubject.columns()[0]]);
    }

    boolean mayMix(Change change) {
        for (int i = 0; i < watched.size(); i++) {
            if (mayMix(watched.get(i), change)) {
                return true;
            }
        }
        return false;
    }

    /** It brings a guard row, or may make one of two subjects that have ids. */
    private boolean mayMix(Access bySubject, Change change) {
        Rel rel = bySubject.rel();
        int column = bySubject.columns()[0];
        return change.rel == rel
                || (rel.mayBeUnknown[column]
                        && (change.rel.isBindings()
                                ? change.body.canBeHeld()
                                : change.kind != Change.COUNT && change.rel == plan.parentWithId(rel, column)));
    }

    /** Once the changes are stored. */
    void check(List<Change> changes) {
        for (Access bySubject : changes.isEmpty() ? List.<Access>of() : watched) {
            check(
                    bySubject,
                    changes.stream()
                            .filter(change -> mayMix(bySubject, change))
                            .map(change -> change.rel == bySubject.rel()
                                    ? subject(bySubject, plan.open(change.row))
                                    : plan.open(change.row).getFirst()));
        }
    }

    private void check(Access bySubject, Stream<Value> subjects) {
        if (!words.isOverruled(bySubject.rel().id)
                && subjects.distinct().anyMatch(subject -> sources(bySubject, subject) > 1)) {
            words.overrule(bySubject.rel().id);
        }
    }

    private long sources(Access bySubject, Value subject) {
        return new Tables(plan, rows.present())
                .spellings(bySubject.rel(), bySubject.columns(), List.of(subject)).stream()
                        .flatMap(spelled -> rows.find(bySubject, spelled, null, Integer.MAX_VALUE).stream())
                        .flatMap(row -> row.state().inputs().stream())
                        .filter(input -> input.claim().exists())
                        .map(input -> input.isOwn() ? State.OWN : input.source() >> Integer.SIZE)
                        .distinct()
                        .count();
    }
}
