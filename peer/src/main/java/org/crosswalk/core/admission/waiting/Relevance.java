package org.crosswalk.core.admission.waiting;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.delivery.Notice;
import org.crosswalk.core.delivery.Pages;
import org.crosswalk.core.meaning.Binding;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.storage.Space;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;

/** Both ends of a notice: what the sender of a stuck change says of it, and whether that keeps a wave from showing here. See WAITING.md. */
final class Relevance {
    /** The effect of a delete that may be accepted further on. It reaches what an end does, but only a delete or an end excuses it. */
    private static final int ERASES = -6;

    boolean isRecovering;

    private final Plan plan;
    private final Batch batch;
    private final Rows rows;
    private final Visibility visibility;
    private final Pages pages;
    private final Guards guards;
    private final List<Rel.Access> mentions = new ArrayList<>();
    private final List<Set<Integer>> constantColumns;
    private Reach reach;
    private int overruled = -1;

    Relevance(Plan plan, Batch batch, Rows rows, Visibility visibility, Pages pages) {
        this.plan = plan;
        this.batch = batch;
        this.rows = rows;
        this.visibility = visibility;
        this.pages = pages;
        guards = new Guards(plan);
        plan.rels.forEach(rel -> IntStream.range(0, rel.width)
                .filter(c -> rel.mayBeUnknown[c])
                .forEach(c -> mentions.add(rel.access(List.of(c)))));
        constantColumns = Reach.constantColumns(plan);
        // Put off, the cost would fall on every peer at the first outage.
        reach();
    }

    private Reach reach() {
        if (overruled != pages.words.overruled) {
            overruled = pages.words.overruled;
            reach = new Reach(plan, pages.words::isOverruled);
        }
        return reach;
    }

    private Set<Integer> constantColumns(Rel rel) {
        return constantColumns.get(rel.index).isEmpty() || pages.words.isOverruled(rel.id)
                ? Set.of()
                : constantColumns.get(rel.index);
    }

    /** Whether this change may prove wrong what others assume of this peer's rows. */
    boolean isWatched(Change change) {
        return change.count > 0
                && (change.kind == State.START && change.body.exists() && guards.routes(change.rel)
                        || !constantColumns(change.rel).isEmpty());
    }

    void watch(Change change) {
        Row row = rows.get(change.rel, plan.open(change.row));
        if (change.kind == State.START
                && guards.routes(row.rel)
                && guards.stray(rows.present(), row.rel, row.key, change.body) instanceof Value subject) {
            pages.words.stray(subject.isReal() ? plan.tag(subject) : 0);
        }
        for (int column : constantColumns(row.rel)) {
            List<Claim> claims = new ArrayList<>(List.of(change.body));
            row.state().inputs.forEach(input -> claims.add(input.claim()));
            Set<Value> values = new HashSet<>();
            row.state().marks.stream()
                    .filter(mark -> mark.column() == column)
                    .forEach(mark -> values.add(mark.cell().value()));
            for (Claim claim : claims) {
                for (Cell cell = column < claim.cells().length ? claim.cells()[column] : null;
                        cell != null;
                        cell = cell.next()) {
                    values.add(cell.value());
                }
            }
            if (values.stream().filter(Value::isReal).count() > 1) {
                pages.words.overrule(row.rel.id);
            }
        }
    }

    /** The notice of a stuck change, or null if no reader can come to see anything of it. */
    Notice describe(int to, Tau wave, Tau insert, Change change) {
        if (change.head == Plan.SCOUT) {
            // An older binding that follows its placeholder to one more neighbour is news only with the row that
            // mentions it.
            return change.key.length > 0 || !isBoundBy(change.tau.txn(), change.row.getFirst())
                    ? null
                    : new Notice(
                            plan.self,
                            to,
                            insert,
                            Plan.SCOUT,
                            change.edit,
                            change.tau.txn(),
                            0,
                            0,
                            Set.of(),
                            List.of(),
                            change.row.getFirst(),
                            false);
        }
        Value subject = reach().subject(change.head, change.key, change.row);
        Set<Integer> constants = new TreeSet<>();
        Set<Tau> entered = new HashSet<>();
        if (subject != null) {
            guards.forEach(rows.present(), subject, (constant, life) -> {
                if (life.birth.txn().isAtMost(wave)) {
                    entered.add(life.birth.txn());
                    constants.add(plan.tag(constant));
                }
            });
            // Scouts have told of all that settled guard rows open.
            if (entered.stream().noneMatch(rows.isUnsettled::test)) {
                constants.clear();
            }
            if (change.row.size() == 2 && change.kind != State.END && change.count > 0) {
                change.row.forEach(value -> constants.add(plan.tag(value)));
            }
            constants.retainAll(reach.allGuards);
        }
        List<Notice.Effect> effects = effects(wave, change, entered.equals(Set.of(wave)));
        boolean ends = change.kind == State.END || change.count < 0 && change.body.exists();
        boolean isTested = ends
                ? reach.isTested(change.head, Reach.ENDS)
                : change.kind == State.CHANGE
                        && effects.stream()
                                .anyMatch(effect -> effect.kind() >= 0 && reach.isTested(change.head, effect.kind()));
        return new Notice(
                plan.self,
                to,
                insert,
                change.head,
                change.edit,
                birth(change),
                isTested && insert.isNone() ? tag(change) : 0,
                subject == null ? 0 : plan.tag(subject),
                constants,
                effects,
                null,
                false);
    }

    static Tau birth(Change change) {
        return change.body.birth().isSome() ? change.body.birth() : change.body.member();
    }

    int tag(Change change) {
        int tag = 0;
        for (Value value : change.row) {
            tag = tag * 31 + plan.tag(value);
        }
        return tag | 1;
    }

    int tableOf(Notice notice) {
        return reach().tableOf(notice.head());
    }

    private List<Notice.Effect> effects(Tau wave, Change change, boolean isFresh) {
        Claim body = change.body;
        Route route = body.exists() ? body.route() : Route.EMPTY;
        if (change.kind == State.ERASE) {
            return List.of(new Notice.Effect(
                    body.cells().length == 0 ? ERASES : Reach.written(body.cells().length - 1), Route.EMPTY));
        }
        boolean repeats = change.kind == Change.COUNT && reach.isBeside(change.head);
        if (change.kind == State.END || body.exists() && change.count < 0 && !repeats) {
            return List.of(new Notice.Effect(
                    change.kind == State.END && change.count < 0 ? Reach.ANYTHING : Reach.ENDS, route));
        }
        Set<Notice.Effect> effects = new LinkedHashSet<>();
        if (body.exists()) {
            effects.add(new Notice.Effect(repeats ? Reach.REPEATS : isFresh ? Reach.FRESH : Reach.APPEARS, route));
        }
        boolean comes = body.exists() && !repeats && change.kind != State.CHANGE;
        for (int c = 0; c < body.cells().length; c++) {
            for (Cell cell = body.cells()[c]; cell != null; cell = cell.next()) {
                if (comes
                        ? cell.kind() != Cell.Kind.NULL
                        : !repeats
                                || cell.author().equals(wave) && !cell.author().equals(body.root())) {
                    effects.add(new Notice.Effect(comes ? Reach.carried(c) : Reach.written(c), cell.route()));
                }
            }
        }
        return List.copyOf(effects);
    }

    /** Those of a wave's notices that may come here and are not excused: riders, and at most one other, which is the last. */
    List<Notice> missed(Tau wave, List<Notice> notices, Supplier<Set<PendingWrite.Excuse>> arrived) {
        reach();
        // A guard row that is on its way and would open a guard here counts as a scout, for later waves too.
        notices.stream()
                .filter(notice ->
                        !Collections.disjoint(notice.constants(), reach.ownGuards) && !isOpen(notice.subject(), wave))
                .forEach(notice -> batch.put(Space.HERALD.key().fixed32(notice.subject()), new Encoder().tau(wave)));
        Map<Tau, List<PendingWrite.Excuse>> excuses =
                arrived.get().stream().collect(Collectors.groupingBy(PendingWrite.Excuse::edit));
        List<Notice> missed = new ArrayList<>();
        for (Notice notice : notices) {
            List<PendingWrite.Excuse> its =
                    new ArrayList<>(excuses.getOrDefault(PendingWrite.Excuse.ofEdit(notice.edit()), List.of()));
            its.addAll(notice.birth().clock() > 1 ? excuses.getOrDefault(notice.birth(), List.of()) : List.of());
            boolean lacks = notice.head() == Plan.SCOUT
                    && notice.from() != plan.self
                    && lacksBinding(notice.birth(), notice.placeholder());
            for (int i = 0; i < notice.effects().size() && !lacks; i++) {
                lacks = lacks(wave, notice, notice.effects().get(i), its);
            }
            if (lacks && missed.add(notice) && notice.insert().isNone()) {
                break;
            }
        }
        return missed;
    }

    private boolean lacks(Tau wave, Notice notice, Notice.Effect effect, List<PendingWrite.Excuse> excuses) {
        if (!reach.knows(notice.head())) {
            return true;
        }
        int kind = effect.kind() == Reach.FRESH && pages.words.hasStray(notice.subject())
                ? Reach.APPEARS
                : effect.kind() == ERASES ? Reach.ENDS : effect.kind();
        BitSet most = reach.of(notice.head(), kind, null);
        boolean isOpen = !most.isEmpty() && isOpen(notice.subject(), wave);
        for (int bit = most.nextSetBit(0); bit >= 0; bit = most.nextSetBit(bit + 1)) {
            Reach.Place place = reach.places.get(bit);
            if ((isOpen || !place.isGuarded())
                    && !hasLanded(notice, effect.kind(), place)
                    && excuses.stream().noneMatch(excuse -> covers(excuse, notice, effect.kind(), place))
                    && reach.of(notice.head(), kind, effect.route()).get(bit)
                    && !isPresent(wave, notice.birth(), place)) {
                return true;
            }
        }
        return false;
    }

    /** What has gone into this peer's own repair has reached the places to which it was addressed. */
    private boolean hasLanded(Notice notice, int effect, Reach.Place place) {
        return notice.isPutOff()
                && notice.to() == plan.self
                && effect != ERASES
                && plan.rels.get(place.table()).id == reach.tableOf(notice.head())
                && (effect >= 0
                        ? place.effect() == effect
                        : place.effect() < 0 || effect == Reach.ENDS && reach.gives(notice.head(), place.effect() / 2));
    }

    /** Whether a guard towards this peer has ever been open for the subject. A recovery hides nothing for a guard that was opened only later. */
    private boolean isOpen(int subject, Tau wave) {
        Tau upTo = isRecovering ? wave : Tau.NEVER;
        Row scouts = rows.get(plan.openGuards, new Value[] {new Value.Int(subject)});
        rows.reach(scouts, Tau.NONE);
        return subject == 0
                || scouts.events.stream().anyMatch(event -> event.tau.txn().isAtMost(upTo))
                || batch.get(Space.HERALD.key().fixed32(subject)) instanceof byte[] herald
                        && new Decoder(herald).tau().isAtMost(upTo);
    }

    /** A new row has not reached the columns that it leaves NULL. An update keeps all that its statement carries. */
    private boolean covers(PendingWrite.Excuse excuse, Notice notice, int effect, Reach.Place place) {
        int column = place.effect() / 2;
        // A row that has come has its parents here.
        if (effect == Reach.REPEATS
                && plan.rels.get(excuse.table()).table.foreignKeys().stream()
                        .anyMatch(key -> key.parent()
                                .equals(plan.rels.get(place.table()).table.name()))) {
            return true;
        }
        if (excuse.via() == Notice.via(notice.from(), notice.to())
                || excuse.table() != place.table()
                || effect == ERASES && excuse.kind() != State.END && excuse.kind() != State.ERASE) {
            return false;
        }
        return place.effect() < 0
                || reach.gives(excuse.head(), column)
                        && (place.effect() == Reach.carried(column) && excuse.kind() == State.CHANGE
                                || (excuse.cells() >> Math.min(column, 63) & 1) != 0);
    }

    /** A correction of a row that has left here may have come with the wave that ended the row. The ghost has it, whoever brought it. */
    private boolean isPresent(Tau wave, Tau birth, Reach.Place place) {
        int column = place.effect() / 2;
        Rel rel = plan.rels.get(place.table());
        if (birth.isNone() || place.effect() < 0) {
            return false;
        }
        List<Life> lives = rows.find(rel.byBirth, List.of(Rel.entryOfBirth(birth)), null, Integer.MAX_VALUE).stream()
                .filter(row -> visibility.state(row).live(rel) == null)
                .flatMap(row -> row.state().lives(rel).stream())
                .filter(life -> life.birth.equals(birth))
                .toList();
        return lives.stream().noneMatch(Life::isLive)
                && lives.stream()
                        .flatMap(life -> life.patches.stream())
                        .anyMatch(patch -> column < patch.cells().length
                                && patch.cells()[column] instanceof Cell cell
                                && cell.author().equals(wave));
    }

    private boolean isBoundBy(Tau txn, Value placeholder) {
        Row binding = rows.get(plan.bindings, Binding.keyOf(placeholder));
        rows.reach(binding, txn);
        return binding.events.stream().anyMatch(event -> event.tau.txn().equals(txn));
    }

    /** A binding matters wherever its placeholder is mentioned, until some binding of it by that transaction is here. */
    private boolean lacksBinding(Tau txn, Value placeholder) {
        return !isBoundBy(txn, placeholder)
                && (!rows.get(plan.bindings, Binding.keyOf(placeholder)).events.isEmpty()
                        || !rows.find(plan.byBoundValue, List.of(placeholder), null, 1)
                                .isEmpty()
                        || mentions.stream()
                                .anyMatch(access -> !rows.find(access, List.of(placeholder), null, 1)
                                        .isEmpty()));
    }

    /** What an arrival excuses, or null. An end excuses only if it ends every copy, and a delete not while its row's origin may yet accept it. */
    PendingWrite.Excuse excuse(Change change, Tau edit, int via) {
        if (change.kind == State.END && change.body.root().isNone()
                || change.kind == State.ERASE && mayBeAccepted(change)) {
            return null;
        }
        Cell[] given = change.body.cells();
        long cells = change.kind == State.END || change.kind == State.ERASE ? -1 : 0;
        for (int c = 0; c < Math.min(given.length, 63); c++) {
            cells |= given[c] == null
                            || given[c].kind() == Cell.Kind.NULL && given[c].isInsert() && change.kind != State.CHANGE
                    ? 0
                    : 1L << c;
        }
        return new PendingWrite.Excuse(
                edit,
                change.rel.index,
                change.head,
                change.kind == State.START && !change.body.exists() ? State.CHANGE : change.kind,
                cells,
                via);
    }

    private boolean mayBeAccepted(Change erasure) {
        int home = erasure.body.birth().origin();
        var peer = plan.network.peers().get(plan.atlas.numbers.name(home));
        return peer != null
                && home != plan.self
                && home != erasure.tau.origin()
                && peer.tables().keySet().stream()
                        .anyMatch(table ->
                                peer.trust().acceptsDeletes(table, plan.atlas.numbers.name(erasure.tau.origin())));
    }
}
