package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.crosswalk.plan.DeadEnds;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Runs one program on the matches of a changed row. For each cell of each head it has a {@link Choice} made among the premises. */
final class Firing implements Matcher.Sink, Choice.Step {
    private enum Mode {
        PLAIN,
        OWN_UPDATE,
        PATCH,
        ERASURE
    }

    final Program program;
    private final Rows store;
    private final int self;
    private final Matcher matcher;
    private final Conclusions conclusions;
    private final Contributions contributions;
    private final DeadEnds deadEnds;

    /** Null if the target is this peer. */
    private final @Nullable Withholding withholding;

    private final List<List<Premise>> lists = new ArrayList<>();
    private final boolean[] isListed;
    private final @Nullable Candidates[] sorted;
    private final @Nullable Reading[] readings;
    private final Choice choice;

    // By the place of a read among those that the cell has in this mode.
    private final Program.Read[] reads;
    private final Candidates[] candidates;
    private final @Nullable Value[] slotsBefore;

    private Row[] rows = {};
    private Value[] slots = {};
    private Run run;
    private int trigger;
    private Stamp since = Stamp.FIRST;
    private Program.Cell cell;
    private Mode mode = Mode.PLAIN;
    private int carrier;
    private Rule rule;
    private final Rule.Carries carries;

    /** While own updates, patches or erasures are carried, one of the family whose turn it is. */
    private @Nullable Fact family;

    /**
     * One pass over changed rows.
     *
     * @param since what has a later count is fresh
     * @param isLocal whether it is a round of the steps at this peer
     */
    record Run(Work work, long since, boolean isLocal, Combination combination) {
        Run(Work work, long since, boolean isLocal) {
            this(work, since, isLocal, new Combination(work));
        }

        /** What has been done to a row, if that is read in this pass and concerns these columns. */
        @Nullable
        Change changed(Row row, long columns) {
            Change change = row.change;
            boolean isRead = change != null
                    && ((isLocal || work.fanOut != null ? change.inRound : change.forRemote) & columns) != 0;
            return isRead ? change : null;
        }
    }

    @SuppressWarnings("NullAway") // Each call begins by setting the run and the cell.
    Firing(Program program, Exchange.Parts parts, MappingStarts starts, Conclusions.Context context) {
        this.program = program;
        store = parts.rows();
        self = context.policy().self();
        carries = program.heads[0].rule.carries();
        matcher = new Matcher(program, store, parts.index(), this);
        conclusions = new Conclusions(program, context);
        contributions = new Contributions(context.policy(), program);
        withholding = program.target == context.policy().self()
                ? null
                : new Withholding(context.catalogue(), starts, parts.isHeld(), program.mapping);
        deadEnds = new DeadEnds(context.catalogue());
        isListed = new boolean[program.listCount()];
        for (int i = 0; i < isListed.length; i++) {
            lists.add(new ArrayList<>(2));
        }
        int most = Arrays.stream(program.heads)
                .flatMap(head -> Arrays.stream(head.cells))
                .mapToInt(cell -> cell.reads.length)
                .max()
                .orElse(0);
        sorted = new Candidates[isListed.length];
        readings = new Reading[isListed.length];
        choice = new Choice(most, store);
        reads = new Program.Read[most];
        candidates = new Candidates[most];
        slotsBefore = new Value[most];
    }

    void fire(Row row, int atom, Stamp from, Run current) {
        since = from;
        run = current;
        trigger = atom;
        matcher.from(row, atom, since, run.work().quota);
    }

    void goOn(Matcher.Rest rest, Run current) {
        since = rest.since();
        run = current;
        trigger = rest.trigger();
        matcher.goOn(rest, run.work().quota);
    }

    @Override
    public void match(Row[] matched, Value[] bound) {
        FanOut fanOut = run.work().fanOut;
        for (int atom = 0; fanOut != null && atom < matched.length; atom++) {
            fanOut.refresh(matched[atom], store, run.work());
        }
        if (isFoundByAnother(matched)) {
            return;
        }
        for (int atom = 0; fanOut != null && atom < matched.length; atom++) {
            fanOut.refreshLater(matched[atom], since, run.work());
        }
        rows = matched;
        slots = bound;
        Arrays.fill(isListed, false);
        for (Program.Head head : program.heads) {
            conclusions.begin(head);
            for (Program.Cell next : head.cells) {
                cell = next;
                fire(head);
            }
        }
    }

    @Override
    public boolean take(int place, Premise premise) {
        Program.Read read = reads[place];
        if (!meets(premise, read, place == carrier)) {
            return false;
        }
        slotsBefore[place] = read.slot() < 0 ? null : slots[read.slot()];
        return read.slot() < 0 || program.bind(slots, read.slot(), premise.derivation.value);
    }

    @Override
    public void drop(int place) {
        if (reads[place].slot() >= 0) {
            slots[reads[place].slot()] = slotsBefore[place];
        }
    }

    @Override
    public boolean holds() {
        return program.test(slots) != Program.Outcome.REJECTS;
    }

    @Override
    public void draw(Combination combination) {
        if (withholding == null
                || !withholding.applies(
                        combination, reads, rule, cell.rule, mode == Mode.ERASURE, rows[trigger].id, run.work())) {
            conclusions.draw(cell, combination, reads, slots, run);
        }
    }

    private boolean isFoundByAnother(Row[] matched) {
        Change own = run.changed(matched[trigger], program.columns[trigger]);
        for (int atom = 0; own != null && atom < matched.length; atom++) {
            Change other = run.changed(matched[atom], program.columns[atom]);
            int order = other == null ? 1 : other.compareAsFinder(own);
            if (order < 0 || (order == 0 && atom < trigger)) {
                return true;
            }
        }
        return false;
    }

    private void fire(Program.Head head) {
        rule = head.rule;
        int kinds = 0;
        boolean isPlain = false;
        List<Premise> carriers = premises(cell.reads[cell.carrier]);
        for (int i = 0; i < carriers.size(); i++) {
            Fact fact = carriers.get(i).fact();
            if (!isCarried(fact)) {
                continue;
            }
            isPlain |= !fact.is(Fact.TIED);
            kinds |= fact.is(Fact.ERASURE) ? Fact.ERASURE : fact.flags() & Fact.TIED;
        }
        if (isPlain) {
            choose(Mode.PLAIN);
        }
        if ((kinds & Fact.OWN_UPDATE) != 0) {
            chooseByFamily(carriers, Mode.OWN_UPDATE);
        }
        if ((kinds & Fact.PATCH) != 0) {
            chooseByFamily(carriers, Mode.PATCH);
        }
        boolean isOfExistence = cell.reads[cell.carrier].column() == Relation.EXISTS;
        if ((kinds & Fact.ERASURE) != 0
                && (!isOfExistence || (cell.rule.column() == Relation.EXISTS && head.rule.erases()))) {
            chooseByFamily(carriers, Mode.ERASURE);
        }
    }

    /** Each may need an existence that it belongs to, so one existence can stand for another only for one family at a time. */
    private void chooseByFamily(List<Premise> carriers, Mode wanted) {
        List<Fact> families = new ArrayList<>(1);
        for (Premise next : carriers) {
            Fact fact = next.fact();
            if (modeOf(fact) == wanted && families.stream().noneMatch(fact::isOfFamily)) {
                families.add(fact);
                family = fact;
                choose(wanted);
            }
        }
        family = null;
    }

    private void choose(Mode next) {
        mode = next;
        Fact patch = family;
        int count = 0;
        for (int i = 0; i < cell.reads.length; i++) {
            Program.Read read = cell.reads[i];
            reads[count] = read;
            carrier = i == cell.carrier ? count : carrier;
            // An erasure does not read the existence of its own row, and nor do most patches.
            if (patch != null && read.recalls() && carries.needsOwnRecollections()) {
                candidates[count++] = only(read, recalled -> RecalledCells.isFor(recalled, patch));
            } else if (patch != null && mode == Mode.ERASURE && i != cell.carrier) {
                if (read.slot() >= 0 || read.atom() != cell.reads[cell.carrier].atom()) {
                    candidates[count++] = only(read, other -> read.recalls() || !other.isLaterThan(patch.source()));
                }
            } else if (mode == Mode.PLAIN
                    || i == cell.carrier
                    || read.slot() >= 0
                    || read.atom() != cell.reads[cell.carrier].atom()) {
                candidates[count++] = candidates(read, i == cell.carrier);
            } else if (patch != null && (patch.is(Fact.OWN_UPDATE) || rule.isJoinedIn(cell.rule))) {
                candidates[count++] = only(read, patch::belongsTo);
            } else if (patch != null && needsRow(patch)) {
                candidates[count++] = only(
                        read,
                        row -> patch.belongsTo(row) && (!rule.isRepetition() || row.is(Fact.UNDER_DERIVED_PARENT)));
            }
        }
        choice.make(candidates, count, this, rows[trigger].id, run);
    }

    private Candidates only(Program.Read read, Predicate<Fact> fits) {
        return new Candidates(
                premises(read).stream().filter(each -> fits.test(each.fact())).toList(),
                new Reading(read, false, contributions));
    }

    private boolean needsRow(Fact patch) {
        return OriginRow.isKnown(patch.row()) && deadEnds.needsRow(rule, cell.rule, OriginRow.table(patch.row()));
    }

    private Candidates candidates(Program.Read read, boolean isCarrier) {
        List<Premise> premises = premises(read);
        Candidates known = sorted[read.list()];
        Reading reading = readings[read.list()];
        if (reading == null || (!reading.suits(read, isCarrier) && (known == null || premises.size() > 1))) {
            reading = new Reading(read, isCarrier, contributions);
            readings[read.list()] = reading;
            known = null;
        }
        known = known == null ? new Candidates(premises, reading) : known;
        sorted[read.list()] = known;
        return known;
    }

    private List<Premise> premises(Program.Read read) {
        List<Premise> found = lists.get(read.list());
        if (!isListed[read.list()]) {
            isListed[read.list()] = true;
            sorted[read.list()] = null;
            found.clear();
            Row row = rows[read.atom()];
            for (int atom = 0; atom < rows.length; atom++) {
                if (isFirstOther(atom, row)) {
                    Premise.collect(rows[atom], row, read.column(), read.tests(), run, store, found);
                }
            }
            Premise.collect(row, row, read.column(), read.tests(), run, store, found);
            found.removeIf(premise -> premise.fact().is(Fact.RECALLED) != read.recalls()
                    || (read.recalls()
                            && carries.needsCurrentValues()
                            && !premise.fact().isRecalledWhileCurrent()));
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

    private boolean meets(Premise premise, Program.Read read, boolean isCarrier) {
        Fact fact = premise.fact();
        if (fact.is(Fact.FAILED) && read.isStructural() && !(isCarrier && read.slot() < 0)) {
            return false;
        }
        if (isCarrier) {
            return mode == modeOf(fact) && isCarried(fact) && (family == null || family.isOfFamily(fact));
        }
        return !fact.is(Fact.ERASURE) || read.recalls() || (mode == Mode.ERASURE && read.slot() < 0);
    }

    private boolean isCarried(Fact fact) {
        return switch (carries) {
            case ALL ->
                !fact.is(Fact.ERASURE)
                        || !deadEnds.stopsErasure(
                                rule, cell.rule, fact.reference().origin());
            case PATCHES, PATCHES_WITH_CHILDREN -> modeOf(fact) == Mode.PATCH;
            case PATCHES_OF_PARENTS ->
                modeOf(fact) == Mode.PATCH
                        && OriginRow.isKnown(fact.row())
                        // A parent's patch has become one of each child, and would go back to it once for each.
                        && (program.target == self || fact.source().origin() != program.target);
            case STRAY_PATCHES ->
                fact.is(Fact.PATCH)
                        && OriginRow.table(fact.row())
                                == program.body.atoms().getFirst().relation().id();
            case OWN_ROWS ->
                (fact.is(Fact.UNDER_DERIVED_PARENT) && !fact.isOverriding())
                        || (!cell.rule.recalled().isEmpty() && fact.isOfOwnRowAt(self));
            case RECOLLECTIONS -> fact.is(Fact.RECALLED) && !fact.isRecalledWhileCurrent();
        };
    }

    private static Mode modeOf(Fact carrier) {
        if (carrier.is(Fact.PATCH)) {
            return carrier.is(Fact.ERASURE) ? Mode.ERASURE : Mode.PATCH;
        }
        return carrier.is(Fact.OWN_UPDATE) ? Mode.OWN_UPDATE : Mode.PLAIN;
    }
}
