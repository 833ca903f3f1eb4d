package org.crosswalk.core.admission.waiting;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.core.admission.reach.Effect;
import org.crosswalk.core.admission.reach.Guards;
import org.crosswalk.core.admission.reach.Reach;
import org.crosswalk.core.delivery.AcceptedDeletes;
import org.crosswalk.core.delivery.Message;
import org.crosswalk.core.delivery.Notice;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Says of a change that is stuck at this peer what others need to know of it, without its values. */
final class NoticeWriter {

    private final Plan plan;
    private final Rows rows;
    private final Guards guards;
    private final Constants constants;
    private final LocalFacts facts;
    private final Predicate<Tau> isUnsettled;

    NoticeWriter(
            Plan plan, Rows rows, Guards guards, Constants constants, LocalFacts facts, Predicate<Tau> isUnsettled) {
        this.plan = plan;
        this.rows = rows;
        this.guards = guards;
        this.constants = constants;
        this.facts = facts;
        this.isUnsettled = isUnsettled;
    }

    Set<Notice> describe(int to, Tau insert, Message message) {
        if (message.is(Message.UPGRADE)) {
            return Set.of();
        }
        Set<Notice> notices = new LinkedHashSet<>();
        PlainCopies copies = new PlainCopies(plan, rows.present(), guards, constants, isUnsettled, message.changes());
        for (Change change : CountedRows.netChanges(plan, message.changes())) {
            if (!copies.isRepeatedBeside(change)
                    && describe(to, message.wave(), insert, change, copies) instanceof Notice notice) {
                notices.add(notice);
                if (plan.atlas.numbers.isLaptop(plan.peerName(to)) && AcceptedDeletes.isAwaitedFrom(to, plan, change)) {
                    answersTo(notice).forEach(notices::add);
                }
            }
        }
        return notices;
    }

    /** No way is followed through a laptop. So what it would make of a delete is told as if that were on its way back. */
    private Stream<Notice> answersTo(Notice delete) {
        Head erased = plan.head(delete.head());
        // A NULL ends no row, so nothing waits for that row's sake.
        Tau ended = delete.effects().getFirst().kind() == Effect.ERASES ? delete.birth() : Tau.NONE;
        return Reach.headsToHere(plan).stream()
                .filter(back -> back.mapping.source().equals(erased.mapping.target())
                        && back.mapping.body().stream()
                                .anyMatch(atom -> atom.table()
                                        .name()
                                        .equals(erased.atom.table().name())))
                .map(back -> new Notice(
                        delete.from(),
                        delete.to(),
                        Tau.NONE,
                        back.id,
                        delete.edit(),
                        ended,
                        delete.key(),
                        false,
                        delete.subject(),
                        Set.of(),
                        List.of(new Notice.Effect(Effect.ERASES, Route.EMPTY)),
                        null,
                        false));
    }

    /** Null if no reader can come to see anything of it. */
    private @Nullable Notice describe(int to, Tau wave, Tau insert, Change change, PlainCopies copies) {
        if (change.head == Plan.SCOUT) {
            return describeBinding(to, insert, change);
        }
        Value subject = constants.reach().subject(change.head, change.key, change.row);
        List<Notice.Effect> effects = copies.has(change)
                ? List.of(new Notice.Effect(Effect.COPIED, change.body.route()))
                : effects(wave, change);
        return new Notice(
                plan.self,
                to,
                insert,
                change.head,
                change.edit,
                birth(change),
                tagOfKey(plan, change),
                insert.isNone() && isTested(change, effects),
                subject == null ? 0 : plan.tag(subject),
                subject == null ? Set.of() : guardConstants(subject, wave, change),
                effects,
                null,
                false);
    }

    /** An older binding that follows its placeholder to one more neighbour is news only with the row that mentions it. */
    private @Nullable Notice describeBinding(int to, Tau insert, Change change) {
        Tau txn = change.tau.txn();
        Value placeholder = change.row.getFirst();
        if (change.key.length > 0 || !facts.isBoundBy(txn, placeholder)) {
            return null;
        }
        return new Notice(
                plan.self,
                to,
                insert,
                Plan.SCOUT,
                change.edit,
                txn,
                0,
                false,
                0,
                Set.of(),
                List.of(),
                placeholder,
                false);
    }

    static Tau birth(Change change) {
        return change.body.birth().isSome() ? change.body.birth() : change.body.member();
    }

    /** It is never 0. */
    static int tagOfKey(Plan plan, Change change) {
        return plan.tag(plan.tagOfAddress(change.row));
    }

    /** The guards that the subject's rows may yet open. Scouts have told of all that settled guard rows open. */
    private Set<Integer> guardConstants(Value subject, Tau wave, Change change) {
        Set<Integer> tags = new TreeSet<>();
        Set<Tau> entered = new HashSet<>();
        guards.forEach(rows.present(), subject, (constant, life) -> {
            if (life.birth().txn().isAtMost(wave)) {
                entered.add(life.birth().txn());
                tags.add(plan.tag(constant));
            }
        });
        if (entered.stream().noneMatch(isUnsettled)) {
            tags.clear();
        }
        boolean mayBeGuardRow = change.row.size() == 2 && change.kind != State.END && change.count > 0;
        if (mayBeGuardRow) {
            change.row.forEach(value -> tags.add(plan.tag(value)));
        }
        tags.removeIf(tag -> !constants.reach().isGuardConstant(tag));
        return tags;
    }

    private boolean isTested(Change change, List<Notice.Effect> effects) {
        if (change.kind == State.END || (change.count < 0 && change.body.exists())) {
            return constants.reach().isTested(change.head, Effect.ENDS);
        }
        return change.kind == State.CHANGE
                && effects.stream()
                        .anyMatch(effect -> Effect.isOfColumn(effect.kind())
                                && constants.reach().isTested(change.head, effect.kind()));
    }

    private List<Notice.Effect> effects(Tau wave, Change change) {
        Claim body = change.body;
        Route route = body.exists() ? body.route() : Route.EMPTY;
        if (change.kind == State.ERASE) {
            int effect = body.cells().length == 0 ? Effect.ERASES : Effect.written(body.cells().length - 1);
            return List.of(new Notice.Effect(effect, Route.EMPTY));
        }
        boolean repeats = change.kind == Change.COUNT && plan.head(change.head).repeatsParent();
        if (change.kind == State.END || (body.exists() && change.count < 0 && !repeats)) {
            return List.of(new Notice.Effect(
                    change.kind == State.END && change.count < 0 ? Effect.ANYTHING : Effect.ENDS, route));
        }
        Set<Notice.Effect> effects = new LinkedHashSet<>();
        if (body.exists()) {
            effects.add(new Notice.Effect(repeats ? Effect.REPEATS : Effect.APPEARS, route));
        }
        List<Route> ofRow = routesOfCorrectedRow(wave, change);
        boolean comes = body.exists() && !repeats && change.kind != State.CHANGE;
        for (int column = 0; column < body.cells().length; column++) {
            for (Cell cell = body.cells()[column]; cell != null; cell = cell.next()) {
                boolean isUpdate = cell.author().equals(wave) && !cell.author().equals(body.root());
                if (comes ? cell.kind() != Cell.Kind.NULL : !repeats || isUpdate) {
                    // A return that begins says again what the row was entered with.
                    boolean isCarried = comes || (!body.exists() && change.kind == State.START && cell.isInsert());
                    effects.add(new Notice.Effect(
                            isCarried ? Effect.carried(column) : Effect.written(column),
                            cell.route().plusTablesOfAll(ofRow)));
                } else if (!cell.isInsert()) {
                    effects.add(new Notice.Effect(Effect.written(column), cell.route(), cell.age()));
                }
            }
        }
        return List.copyOf(effects);
    }

    /** A correction that follows another origin's row cannot bring that row to a table which it has come from, any more than its insert could. */
    private List<Route> routesOfCorrectedRow(Tau wave, Change change) {
        Claim patch = change.body;
        if (change.kind != State.CHANGE
                || patch.exists()
                || patch.flags() != 0
                || patch.birth().origin() == wave.origin()) {
            return List.of();
        }
        return SourceRow.of(plan, new Tables(plan, rows.present()), change).stream()
                .flatMap(row -> row.witnesses().stream())
                .map(witness -> witness.claim().route())
                .toList();
    }
}
