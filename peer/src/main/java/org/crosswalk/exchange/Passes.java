package org.crosswalk.exchange;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.plan.Distinctions;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Encoder;

/** Says how the passes of a cell's facts differ from their {@link Timeline}s. */
final class Passes {
    /**
     * What has stayed in a cell, or as an existence, in its row and wherever that is placed.
     *
     * @param real those that were ever there
     * @param horizon what had ended by then is archived
     */
    private record Stays(List<Timeline.Life> all, List<Timeline.Life> real, Stamp horizon) {}

    private final Exchange.Parts parts;
    private final Rows rows;
    private final Tested tested;
    private final Distinctions distinctions;
    private final HashFunction secret;

    /** Whether the cell that is being judged has relied on all of its values, and on all existences. */
    private boolean hasWeighedValues;

    private boolean hasWeighedExistences;

    Passes(Exchange.Parts parts, Tested tested, Distinctions distinctions, byte[] peerKey) {
        this.parts = parts;
        this.tested = tested;
        this.distinctions = distinctions;
        rows = parts.rows();
        // A pass's token covers a value, so no other peer may be able to work it out.
        ByteBuffer key = ByteBuffer.wrap(
                Hashing.hmacSha256(peerKey).hashUnencodedChars("passes").asBytes());
        secret = Hashing.sipHash24(key.getLong(), key.getLong());
    }

    /** What has been judged for transactions before the given one stays as it is. */
    List<Amendment> judge(Row home, int column, Stamp since, Work work) {
        rows.thaw(home, since);
        List<Timeline.Life> lives = new ArrayList<>();
        Stamp floor = addLives(home, column, lives);
        for (RowId id : home.id.isOfTable() ? home.places : List.<RowId>of()) {
            Row place = rows.get(id);
            rows.thaw(place, since);
            floor = floor.max(addLives(place, column, lives));
        }
        boolean testsAll = !home.id.isOfTable() || tested.isTested(home.id, column);
        for (Timeline.Life life : lives) {
            testsAll |= Policy.isLinked(life.fact().value());
        }
        if (testsAll && isNewlyTested(home, column, lives, floor)) {
            return judge(home, column, Stamp.FIRST, work);
        }
        List<Amendment> amendments = new ArrayList<>();
        hasWeighedValues = false;
        hasWeighedExistences = false;
        Stays stays = new Stays(lives, withoutStillborn(lives), floor);
        List<Fact> judged = new ArrayList<>();
        for (Timeline.Life life : lives) {
            Fact fact = life.fact();
            if (fact.column() == column
                    && life.derivation().spelt == null
                    && life.row().equals(home.id)
                    && (testsAll || tested.testsStopgap(home.id, fact) || hasPass(home, fact))
                    && !life.died().stamp().isBefore(since)
                    && judged.stream().noneMatch(fact::saysSame)) {
                judged.add(fact);
                judge(home, life, stays, since, amendments, work);
            }
        }
        return amendments;
    }

    /** Whether the cell had no verdicts when the row's past was archived, so that none can be taken for granted. */
    private static boolean isNewlyTested(Row home, int column, List<Timeline.Life> lives, Stamp floor) {
        return !floor.equals(Stamp.FIRST)
                && home.passes.stream().noneMatch(pass -> pass.fact.column() == column)
                && lives.stream()
                        .anyMatch(life -> life.fact().column() == column
                                && !floor.isBefore(life.born().stamp()));
    }

    private static List<Timeline.Life> withoutStillborn(List<Timeline.Life> lives) {
        List<Timeline.Life> real = new ArrayList<>(lives.size());
        for (Timeline.Life life : lives) {
            if (life.born().isBefore(life.died())) {
                real.add(life);
            }
        }
        return real;
    }

    private static boolean hasPass(Row row, Fact fact) {
        return row.passes.stream().anyMatch(pass -> pass.fact.saysSame(fact));
    }

    private static Stamp addLives(Row row, int column, List<Timeline.Life> lives) {
        for (Derivation next : row.derivations) {
            if ((next.isPickedFor(column) || next.isPickedFor(Relation.EXISTS)) && !next.fact.is(Fact.ERASURE)) {
                Ends ends = row.endsOf(next);
                lives.add(new Timeline.Life(
                        next, row.id, next.spelt == null ? row.id : next.spelt, next.born, ends.death(), ends));
            }
        }
        return row.archived.horizon();
    }

    private void judge(Row home, Timeline.Life own, Stays stays, Stamp since, List<Amendment> amendments, Work work) {
        List<Timeline.Life> lives = stays.all();
        Stamp horizon = stays.horizon();
        Fact fact = own.fact();
        Relation table = home.id.isOfTable() ? parts.catalogue().relation(home.id.owner()) : null;
        Timeline timeline = new Timeline(
                own,
                parts.policy(),
                (a, b) -> table != null && !distinctions.tellApart(table, fact.column(), a, b),
                winner -> table != null && distinctions.supportsInventedParent(table, fact.column(), winner));
        List<Pass> passes = new ArrayList<>(1);
        boolean isContested = false;
        for (Pass pass : home.passes) {
            if (pass.fact.saysSame(fact)) {
                passes.add(pass);
                isContested |= !home.endsOf(pass).isEmpty();
            }
        }
        int derivations = 0;
        Time born = Time.NEVER;
        Time died = Time.ALWAYS;
        for (Timeline.Life life : lives) {
            isContested = isContested || timeline.isRival(life);
            if (timeline.isOwn(life)) {
                derivations += life.derivation().spelt == null ? 1 : 0;
                born = born.min(life.born());
                died = died.max(life.died());
            }
        }
        boolean isFirst = horizon.equals(Stamp.FIRST);
        if (!isContested && (timeline.waits() ? derivations == 1 && horizon.isBefore(born.stamp()) : isFirst)) {
            Time start = timeline.waits() ? born.next() : Time.ALWAYS;
            if (passes.stream().allMatch(pass -> start.isBefore(pass.start))) {
                Pass pass = new Pass(fact, token(home, fact, start), start, Marks.NO_NEEDS);
                amendments.add(new Amendment(born, pass.token, pass, Time.NEVER, Time.NEVER));
            }
            return;
        }
        if (isContested || timeline.waits()) {
            relyOnAll(home, timeline, lives, passes, work);
        }
        // What has been judged before stays as it is up to the change.
        Stamp floor = passes.isEmpty() ? horizon : horizon.max(new Stamp(since.clock() - 1, 0));
        Time from = born.max(Time.of(floor));
        Time until = died;
        List<Timeline.Life> near = stays.real().stream()
                .filter(life ->
                        !until.isBefore(life.born()) && !life.died().stamp().isBefore(from.stamp()))
                .toList();
        Time atFloor = new Time(floor, Integer.MAX_VALUE);
        boolean passedThen = passes.stream()
                .anyMatch(pass -> pass.start.isBefore(atFloor)
                        && atFloor.isBefore(home.endsOf(pass).death()));
        List<Timeline.Moment> moments = timeline.play(
                near,
                floor,
                passedThen,
                passes.stream().map(pass -> pass.start).toList(),
                returns(timeline, lives, passes));
        List<Time[]> stretches = new ArrayList<>();
        passes.sort(Comparator.comparing(pass -> pass.start));
        for (Pass pass : passes) {
            Time stated = home.endsOf(pass).death();
            Time due = stated.isBefore(atFloor) ? stated : stop(moments, pass.start);
            // One that an earlier pass has grown over stays stopped, or all that rests on either would be there twice.
            boolean isSpare = stated.isBefore(due) && stretches.stream().anyMatch(each -> !each[1].isBefore(due));
            Time stop = isSpare ? stated : due;
            stretches.add(new Time[] {pass.start, stop});
            // A stop that the fact no longer lives to see does no harm, and taking it back would keep it from the
            // archive.
            if (!stop.equals(stated) && (stated.isBefore(died) || !stop.equals(Time.NEVER))) {
                amendments.add(new Amendment(stop.min(stated), pass.token, null, stop, stated));
            }
        }
        for (int i = 0; i < moments.size(); i++) {
            Time time = moments.get(i).time();
            if (moments.get(i).passes()
                    && stretches.stream().noneMatch(each -> !time.isBefore(each[0]) && time.isBefore(each[1]))) {
                Time start = i == 0 && isFirst && floor.isBefore(born.stamp()) ? Time.ALWAYS : time;
                Pass pass = new Pass(fact, token(home, fact, start), start, work.needsOfDecision(home.id, time));
                stretches.add(new Time[] {start, stop(moments, start)});
                amendments.add(new Amendment(time, pass.token, pass, stop(moments, start), Time.NEVER));
            }
        }
    }

    /** The births of the fact's echoes that rest on its own passes, and are dead at birth. */
    private static Set<Time> returns(Timeline timeline, List<Timeline.Life> lives, List<Pass> passes) {
        return lives.stream()
                .filter(life -> !life.born().isBefore(life.died()) && timeline.isOwn(life))
                .filter(life ->
                        passes.stream().anyMatch(pass -> life.derivation().restsOn(pass.token)))
                .map(Timeline.Life::born)
                .collect(Collectors.toSet());
    }

    /** A verdict relies on everything that it has weighed, and on the verdicts before it. */
    private void relyOnAll(Row home, Timeline timeline, List<Timeline.Life> lives, List<Pass> passes, Work work) {
        boolean weighsExistence = !hasWeighedExistences
                && lives.stream()
                        .anyMatch(life -> life.fact().is(Fact.TIED)
                                || (life.fact().column() == Relation.EXISTS && timeline.isRival(life)));
        Stamp[] needs = work.needs;
        for (Timeline.Life life : weighsExistence || !hasWeighedValues ? lives : List.<Timeline.Life>of()) {
            if (life.fact().column() == Relation.EXISTS ? weighsExistence : !hasWeighedValues) {
                needs = work.marks.union(needs, life.derivation().needs);
                for (End end : life.ends()) {
                    needs = work.marks.union(needs, end.needs);
                }
            }
        }
        hasWeighedValues = true;
        hasWeighedExistences |= weighsExistence;
        work.rely(needs, home.id);
        for (Pass pass : passes) {
            work.rely(pass.needs, home.id);
            home.endsOf(pass).forEach(end -> work.rely(end.needs, home.id));
        }
    }

    private static Time stop(List<Timeline.Moment> moments, Time start) {
        for (Timeline.Moment moment : moments) {
            if (!moment.passes() && !moment.time().isBefore(start)) {
                return moment.time();
            }
        }
        return Time.NEVER;
    }

    private long token(Row home, Fact fact, Time start) {
        Encoder out = home.id.write(new Encoder()).number(fact.column()).value(fact.value());
        start.stamp().write(fact.reference().write(fact.source().write(out)));
        out.number(start.phase())
                .number(fact.flags())
                .number(fact.conversions())
                .fixed64(fact.others().mixedInto(fact.row()));
        return secret.hashBytes(out.toBytes()).asLong() | Tokens.COLUMN_MASK;
    }
}
