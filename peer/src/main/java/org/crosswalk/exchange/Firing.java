package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Runs one program on the matches of a changed row. For each cell of each head it goes through the combinations of premises, and
 * hands those on that have something due.
 *
 * <p>A premise is left out if an earlier candidate <em>shadows</em> it: gives the same conclusion for at least as long, and for
 * every reader. The derivations of a parent that the child has brought come first, so a child rests on no other child.
 */
final class Firing implements Matcher.Sink {
    private enum Mode {
        PLAIN,
        PATCH,
        ERASURE
    }

    private enum Shadow {
        NONE,
        /** One has just ended. */
        LIFTED,
        /** Only given this candidate's own birth, needs and ends. */
        WEAK,
        /** And so is any other derivation of its fact. */
        STRONG
    }

    /** After so many dead combinations in one cell it relies on their ends, which is safe, rather than see whether it must. */
    private static final int MOST_DOUBTS = 32;

    /** With so many covers, a premise is left out for one that only some readers have, and the carrier relies on that. */
    private static final int CROWD = 3;

    final Program program;
    private final Rows store;
    private final Matcher matcher;
    private final Conclusions conclusions;
    private final List<List<Premise>> lists = new ArrayList<>();
    private final boolean[] isListed;
    private final Premise[] chosen;
    private final Program.Read[] chosenFor;
    private final Prospects prospects;

    private Row[] rows = {};
    private Value[] slots = {};
    private Run run;
    private int trigger;
    private Stamp since = Stamp.FIRST;
    private boolean hasFreshEnd;
    private boolean hasRevision;
    private int doubts;

    /** While the patches of a joined row are carried, one of the family whose turn it is, and that row's atom. */
    private @Nullable Fact joinedPatch;

    private int joinedAtom;

    /** Whether the last shadow that was found is cast by a premise that is not fresh. */
    private boolean isOldShadow;

    /** Whether the last cover lasts as long as its premise only since a fresh end has shortened that. */
    private boolean isCastByFreshEnd;

    /**
     * One pass over changed rows.
     *
     * @param since what has a later count is fresh
     * @param isLocal whether it is a round of the steps at this peer
     */
    record Run(Work work, long since, boolean isLocal, Combination combination) {
        Run(Work work, long since, boolean isLocal) {
            this(work, since, isLocal, new Combination(work, since));
        }

        long changed(Row row) {
            Change change = row.change;
            return change == null ? 0 : isLocal ? change.inRound : change.forRemote;
        }
    }

    @SuppressWarnings("NullAway") // Each call begins by setting the run.
    Firing(Program program, Rows store, Index index, Conclusions.Context context) {
        this.program = program;
        this.store = store;
        matcher = new Matcher(program, store, index, this);
        conclusions = new Conclusions(program, context);
        isListed = new boolean[program.listCount()];
        for (int i = 0; i < isListed.length; i++) {
            lists.add(new ArrayList<>(2));
        }
        int most = Arrays.stream(program.heads)
                .flatMap(head -> Arrays.stream(head.cells))
                .mapToInt(cell -> cell.reads.length)
                .max()
                .orElse(0);
        chosen = new Premise[most];
        chosenFor = new Program.Read[most];
        prospects = new Prospects(most);
    }

    void fire(Row row, int atom, Stamp from, Run current) {
        since = from;
        run = current;
        trigger = atom;
        matcher.from(row, atom, since, run.work().quota);
    }

    void goOn(Matcher.Rest rest, Stamp from, Run current) {
        since = from;
        run = current;
        trigger = rest.trigger();
        matcher.goOn(rest, since, run.work().quota);
    }

    @Override
    public void match(Row[] matched, Value[] bound) {
        for (int atom = 0; atom < trigger; atom++) {
            if ((run.changed(matched[atom]) & program.columns[atom]) != 0) {
                // That row finds this match too.
                requireNonNull(matched[atom].change).findsForOthers = true;
                return;
            }
        }
        FanOut fanOut = run.work().fanOut;
        for (int atom = 0; fanOut != null && atom < matched.length; atom++) {
            fanOut.refreshLater(matched[atom], run.work());
        }
        rows = matched;
        slots = bound;
        Arrays.fill(isListed, false);
        for (Program.Head head : program.heads) {
            conclusions.begin(head);
            for (Program.Cell cell : head.cells) {
                fire(head, cell);
            }
        }
    }

    private void fire(Program.Head head, Program.Cell cell) {
        int kinds = 0;
        boolean isPlain = false;
        for (Premise carrier : candidates(cell.reads[cell.carrier])) {
            isPlain |= !carrier.fact().is(Fact.PATCH);
            kinds |= carrier.fact().is(Fact.ERASURE)
                    ? Fact.ERASURE
                    : carrier.fact().flags() & Fact.PATCH;
        }
        boolean isFresh = false;
        hasFreshEnd = false;
        hasRevision = false;
        doubts = 0;
        for (int i = 0; i < cell.reads.length && (isPlain || kinds != 0); i++) {
            List<Premise> candidates = candidates(cell.reads[i]);
            for (int k = 0; k < candidates.size(); k++) {
                isFresh |= candidates.get(k).isFresh;
                hasFreshEnd |= candidates.get(k).hasFreshEnd;
                hasRevision |= candidates.get(k).isRevised;
            }
        }
        if (!isFresh && !hasFreshEnd) {
            return;
        }
        prospects.begin(cell.reads, lists, run, hasRevision);
        if (isPlain) {
            choose(cell, Mode.PLAIN);
        }
        if ((kinds & Fact.PATCH) != 0 && head.rule.isJoinedIn(cell.rule)) {
            chooseJoinedPatches(cell);
        } else if ((kinds & Fact.PATCH) != 0) {
            choose(cell, Mode.PATCH);
        }
        boolean isOfExistence = cell.reads[cell.carrier].column() == Relation.EXISTS;
        if ((kinds & Fact.ERASURE) != 0
                && (!isOfExistence || (cell.rule.column() == Relation.EXISTS && head.rule.erases()))) {
            choose(cell, Mode.ERASURE);
        }
    }

    /** Each needs an existence that it belongs to, so one existence can shadow another only for one family at a time. */
    private void chooseJoinedPatches(Program.Cell cell) {
        List<Fact> families = new ArrayList<>(1);
        joinedAtom = cell.reads[cell.carrier].atom();
        for (Premise carrier : candidates(cell.reads[cell.carrier])) {
            Fact fact = carrier.fact();
            if (modeOf(fact) == Mode.PATCH && families.stream().noneMatch(fact::isOfFamily)) {
                families.add(fact);
                joinedPatch = fact;
                choose(cell, Mode.PATCH);
            }
        }
        joinedPatch = null;
    }

    private void choose(Program.Cell cell, Mode mode) {
        choose(cell, mode, 0, 0, Shadow.NONE, hasRevision ? 2 : 1);
        if (hasRevision && prospects.hasSkippedRemains()) {
            List<List<Premise>> merged = new ArrayList<>();
            for (int i = 0; i < cell.reads.length; i++) {
                Program.Read read = cell.reads[i];
                boolean isCarrier = i == cell.carrier;
                List<Premise> fitting = candidates(read).stream()
                        .filter(each -> meets(each, read, isCarrier, mode))
                        .toList();
                merged.add(Remains.merge(fitting, read, isCarrier));
            }
            chooseRemains(cell, mode, merged, 0, 0);
        }
    }

    private void chooseRemains(Program.Cell cell, Mode mode, List<List<Premise>> merged, int next, int count) {
        if (next == cell.reads.length) {
            conclusions.draw(cell, chosen, chosenFor, count, slots, false, false, rows[trigger].id, run);
            return;
        }
        if (isLeftOut(cell, next, mode)) {
            chooseRemains(cell, mode, merged, next + 1, count);
            return;
        }
        Program.Read read = cell.reads[next];
        Value before = read.slot() < 0 ? null : slots[read.slot()];
        for (Premise premise : merged.get(next)) {
            if (take(premise, read, next == cell.carrier, mode, count)) {
                chooseRemains(cell, mode, merged, next + 1, count + 1);
                unbind(read, before);
            }
        }
    }

    /** A patch or an erasure does not read the existence of its own row, unless it is a patch of a joined row. */
    private boolean isLeftOut(Program.Cell cell, int place, Mode mode) {
        Program.Read read = cell.reads[place];
        return mode != Mode.PLAIN
                && joinedPatch == null
                && place != cell.carrier
                && read.slot() < 0
                && read.atom() == cell.reads[cell.carrier].atom();
    }

    /** Chooses a premise after the first so many, if it fits them. */
    private boolean take(Premise premise, Program.Read read, boolean isCarrier, Mode mode, int count) {
        chosen[count] = premise;
        chosenFor[count] = read;
        return meets(premise, read, isCarrier, mode)
                && (read.slot() < 0 || program.bind(slots, read.slot(), premise.derivation.value));
    }

    private List<Premise> candidates(Program.Read read) {
        List<Premise> found = lists.get(read.list());
        if (!isListed[read.list()]) {
            isListed[read.list()] = true;
            found.clear();
            Row row = rows[read.atom()];
            for (int atom = 0; atom < rows.length; atom++) {
                if (isFirstOther(atom, row)) {
                    Premise.collect(rows[atom], row, read.column(), read.tests(), run.since(), store, found);
                }
            }
            Premise.collect(row, row, read.column(), read.tests(), run.since(), store, found);
        }
        return found;
    }

    @SuppressWarnings("ReferenceEquality") // Each row is one object.
    private boolean isFirstOther(int atom, Row row) {
        for (int earlier = 0; earlier < atom; earlier++) {
            if (rows[earlier] == rows[atom]) {
                return false;
            }
        }
        return rows[atom] != row;
    }

    /**
     * Chooses a premise for each read from the given one on.
     *
     * @param worst the deepest shadow on those chosen so far
     * @param spare how many more may be shadowed. An end needs only one combination to take it to a row; a revision needs one
     *     with each other end
     */
    private void choose(Program.Cell cell, Mode mode, int next, int count, Shadow worst, int spare) {
        if (next == cell.reads.length) {
            conclusions.draw(
                    cell,
                    chosen,
                    chosenFor,
                    count,
                    slots,
                    worst == Shadow.LIFTED,
                    isShadowed(worst),
                    rows[trigger].id,
                    run);
            return;
        }
        Program.Read read = cell.reads[next];
        boolean isCarrier = next == cell.carrier;
        if (isLeftOut(cell, next, mode)) {
            choose(cell, mode, next + 1, count, worst, spare);
            return;
        }
        List<Premise> candidates = candidates(read);
        Value before = read.slot() < 0 ? null : slots[read.slot()];
        for (int k = 0; k < candidates.size(); k++) {
            Premise premise = candidates.get(k);
            if (!take(premise, read, isCarrier, mode, count)) {
                continue;
            }
            if (!prospects.take(premise, next, count)
                    && (prospects.stillborn().isEmpty()
                            || !Combination.isAliveForSome(chosen, count + 1, run.work()))) {
                for (End killer : prospects.stillborn()) {
                    if (!run.work().hasRelied(killer.needs, rows[trigger].id)
                            && (++doubts > MOST_DOUBTS || !isGivenWithout(killer, cell, mode, count + 1))) {
                        run.work().rely(killer.needs, rows[trigger].id);
                    }
                }
                unbind(read, before);
                continue;
            }
            Shadow shadow = candidates.size() == 1 ? Shadow.NONE : shadow(candidates, k, read, isCarrier, mode, count);
            if (shadow != Shadow.STRONG && premise.derivation.is(Derivation.IDLE)) {
                premise.derivation.state &= ~Derivation.IDLE;
                store.touch(premise.row);
            }
            if (!isShadowed(shadow)) {
                choose(cell, mode, next + 1, count + 1, shadow.compareTo(worst) > 0 ? shadow : worst, spare);
            } else if (!premise.derivation.is(Derivation.IDLE)) {
                // What is shadowed now may have been sent before, so its ends still go.
                boolean isGiven = run.work().isExhaustive && !premise.derivation.is(Derivation.COPY | Derivation.LOCAL);
                Shadow deepest = isGiven ? worst : shadow;
                if ((read.namesHolder() && (hasFreshEnd || isGiven))
                        || (hasFreshEnd && !isOldShadow && !premise.isFresh && !isGiven)) {
                    choose(cell, mode, next + 1, count + 1, deepest, spare);
                } else if (spare > 0 && (isGiven || premise.hasFreshEnd || (hasRevision && !premise.ends.isEmpty()))) {
                    choose(cell, mode, next + 1, count + 1, deepest, spare - 1);
                }
            }
            unbind(read, before);
        }
    }

    /** Whether a reader who lacks the end gets all that the first so many premises would give, with another in the place of one. */
    private boolean isGivenWithout(End killer, Program.Cell cell, Mode mode, int count) {
        Marks marks = run.work().marks;
        Stamp[] needs = Marks.NO_NEEDS;
        Time born = Time.ALWAYS;
        for (int i = 0; i < count; i++) {
            needs = chosen[i].addNeeds(needs, marks);
            born = born.max(chosen[i].born);
        }
        for (int i = 0; i < count; i++) {
            Program.Read read = chosenFor[i];
            boolean isCarrier = read.equals(cell.reads[cell.carrier]);
            for (Premise other : read.tests() ? withUnjudged(read) : candidates(read)) {
                if (meets(other, read, isCarrier, mode)
                        && givesSame(other, chosen[i], read, isCarrier)
                        && !born.stamp().isBefore(other.born.stamp())
                        && other.addNeeds(needs, marks).length == needs.length
                        && other.ends.stream().allMatch(end -> marks.areAmong(killer.needs, end.needs))
                        && liveTogether(other, i, count)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** What has just come gets its pass later in this work, or else a verdict that relies on all in its cell. */
    private List<Premise> withUnjudged(Program.Read read) {
        List<Premise> all = new ArrayList<>(candidates(read));
        Row row = rows[read.atom()];
        for (Derivation next : run.isLocal() ? row.derivations : List.<Derivation>of()) {
            if (next.isPickedFor(read.column())
                    && next.pickedAt > run.work().startedAt
                    && row.passes.stream().noneMatch(pass -> pass.fact.saysSame(next.fact))) {
                all.add(Premise.carrying(row, next, run.since()));
            }
        }
        return all;
    }

    private boolean liveTogether(Premise other, int inPlaceOf, int count) {
        Time born = Time.ALWAYS;
        Time died = Time.NEVER;
        for (int i = 0; i < count; i++) {
            Premise premise = i == inPlaceOf ? other : chosen[i];
            born = born.max(premise.born);
            died = died.min(premise.died());
        }
        return born.isBefore(died);
    }

    private void unbind(Program.Read read, @Nullable Value before) {
        if (read.slot() >= 0) {
            slots[read.slot()] = before;
        }
    }

    private static boolean isShadowed(Shadow shadow) {
        return shadow == Shadow.WEAK || shadow == Shadow.STRONG;
    }

    private boolean meets(Premise premise, Program.Read read, boolean isCarrier, Mode mode) {
        Fact fact = premise.fact();
        if (fact.is(Fact.FAILED) && read.isStructural() && !(isCarrier && read.slot() < 0)) {
            return false;
        }
        Fact patch = joinedPatch;
        if (isCarrier) {
            return mode == modeOf(fact) && (patch == null || patch.isOfFamily(fact));
        }
        if (patch != null && read.atom() == joinedAtom && read.slot() < 0 && !patch.belongsTo(fact)) {
            return false;
        }
        return !fact.is(Fact.ERASURE) || (mode == Mode.ERASURE && read.slot() < 0);
    }

    private static Mode modeOf(Fact carrier) {
        return carrier.is(Fact.ERASURE) ? Mode.ERASURE : carrier.is(Fact.PATCH) ? Mode.PATCH : Mode.PLAIN;
    }

    private Shadow shadow(List<Premise> candidates, int k, Program.Read read, boolean isCarrier, Mode mode, int count) {
        Premise premise = candidates.get(k);
        int[] covers = covers(candidates, k, read, isCarrier);
        isOldShadow = false;
        if (covers.length == 0) {
            return Shadow.NONE;
        }
        Marks marks = run.work().marks;
        Fact fact = premise.fact();
        // No derivation of a fact is older than its source, or counts without it.
        boolean hasSource = isCarrier && !fact.is(Fact.RESTATED);
        Time born = hasSource ? Time.of(fact.source()) : Time.ALWAYS;
        Stamp[] needs = hasSource ? new Stamp[] {fact.source()} : Marks.NO_NEEDS;
        for (int i = 0; i < count; i++) {
            born = born.max(chosen[i].born);
            needs = chosen[i].addNeeds(needs, marks);
        }
        Shadow deepest = Shadow.NONE;
        boolean isFree = isFree(premise, born, needs, count);
        for (int c = 0; c < covers.length && (deepest != Shadow.STRONG || (hasFreshEnd && !isOldShadow)); c++) {
            int j = covers[c];
            Premise other = candidates.get(j);
            if (meets(other, read, isCarrier, mode)) {
                boolean mayRely = j < k
                        && !isFree
                        && covers.length >= CROWD
                        && !isShadowed(deepest)
                        && !run.work().avoidsReliance;
                Shadow shadow = shadow(other, premise, born, needs, count, mayRely);
                // A later one covers only if it is better, and an earlier unless it is worse. Else each would cover the
                // other.
                boolean counts = shadow == Shadow.WEAK ? j < k && !isFree : j < k || !isFree;
                shadow = counts || shadow == Shadow.LIFTED ? shadow : Shadow.NONE;
                isOldShadow |= isShadowed(shadow) && !other.isFresh && !isCastByFreshEnd;
                deepest = shadow.compareTo(deepest) > 0 ? shadow : deepest;
            }
        }
        return deepest;
    }

    @SuppressWarnings("ReferenceEquality")
    private static int[] covers(List<Premise> candidates, int k, Program.Read read, boolean isCarrier) {
        Premise premise = candidates.get(k);
        if (premise.coversFor != read) {
            int[] found = new int[candidates.size()];
            int count = 0;
            for (int j = 0; j < found.length; j++) {
                Premise other = candidates.get(j);
                if (j != k
                        && givesSame(other, premise, read, isCarrier)
                        && (other.derivation.token == premise.derivation.token
                                || !other.restsOn(premise.derivation.token))) {
                    found[count++] = j;
                }
            }
            premise.covers = Arrays.copyOf(found, count);
            premise.coversFor = read;
        }
        return premise.covers;
    }

    /** Whether it adds no later birth, need or end to those of the chosen premises. */
    private boolean isFree(Premise premise, Time born, Stamp[] needs, int count) {
        for (int i = 0; i < premise.ends.size(); i++) {
            if (!isShared(premise.ends.get(i), count)) {
                return false;
            }
        }
        return !born.isBefore(premise.born) && premise.addNeeds(needs, run.work().marks).length == needs.length;
    }

    /** How one premise covers another, beside chosen ones with this birth and these needs. */
    private Shadow shadow(Premise cover, Premise premise, Time born, Stamp[] needs, int count, boolean mayRely) {
        Marks marks = run.work().marks;
        isCastByFreshEnd = false;
        Stamp[] more = cover.addNeeds(needs, marks);
        Shadow shadow = more.length == needs.length && !born.isBefore(cover.born) ? Shadow.STRONG : Shadow.WEAK;
        if (shadow == Shadow.WEAK && born.max(premise.born).isBefore(cover.born)) {
            return Shadow.NONE;
        }
        Stamp[] doubted = shadow == Shadow.WEAK ? marks.without(more, premise.addNeeds(needs, marks)) : Marks.NO_NEEDS;
        End killer = mayRely ? prospects.cut(count + 1) : null;
        boolean endsApart = false;
        for (End end : cover.ends) {
            if (isShared(end, count)) {
                continue;
            }
            if (premise.restsOn(end.token) || end.isMatchedAmong(premise.ends, marks)) {
                shadow = Shadow.WEAK;
                isCastByFreshEnd |= premise.hasFreshEnd && !premise.restsOn(end.token);
            } else if (killer != null && !end.time.isBefore(killer.time)) {
                shadow = Shadow.WEAK;
                doubted = marks.union(doubted, killer.needs);
                isCastByFreshEnd |= killer.addedAt > run.since();
            } else if (end.addedAt <= run.since()
                    && hasFreshEnd
                    && !cover.isFresh
                    && since.isBefore(end.time.stamp())) {
                // What had ended before it may have been archived when this end came, and so was not sent then.
                return Shadow.LIFTED;
            } else if (end.addedAt <= run.since() && marks.areAmong(end.needs, run.work().needs)) {
                return Shadow.NONE;
            } else {
                endsApart = true;
            }
        }
        if (endsApart || (doubted.length > 0 && !mayRely)) {
            return endsApart && cover.hasFreshEnd && !cover.isFresh ? Shadow.LIFTED : Shadow.NONE;
        }
        run.work().rely(doubted, rows[trigger].id);
        return shadow;
    }

    private boolean isShared(End end, int count) {
        for (int i = 0; i < count; i++) {
            if (chosen[i].restsOn(end.token)) {
                return true;
            }
        }
        return false;
    }

    private static boolean givesSame(Premise cover, Premise premise, Program.Read read, boolean isCarrier) {
        Fact one = cover.fact();
        Fact other = premise.fact();
        boolean hasSameValue = cover.derivation.value.equals(premise.derivation.value)
                && (!read.spellsValue() || one.value().equals(other.value()));
        boolean isAsGood = isCarrier
                ? one.dominates(other)
                        && (hasSameValue || (!read.isStructural() && one.conversions() < other.conversions()))
                : hasSameValue && one.depth() <= other.depth() && one.is(Fact.FAILED) == other.is(Fact.FAILED);
        if (!isAsGood || (cover.derivation.spelt == null && premise.derivation.spelt == null)) {
            return isAsGood;
        }
        List<Value> key = cover.spelt().key();
        for (int position = 0; position < key.size(); position++) {
            if ((read.spelling() & 1 << position) != 0
                    && !key.get(position).equals(premise.spelt().key().get(position))) {
                return false;
            }
        }
        return true;
    }
}
