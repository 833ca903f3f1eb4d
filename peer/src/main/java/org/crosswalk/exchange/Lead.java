package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The premises of one read that lead to the same conclusion, so that one of them at a time is enough. */
final class Lead {
    /** Oldest first. */
    final List<Premise> members;

    /** The premises that give as much and more. While one of those lives, this lead is not wanted. */
    final List<Premise> betters;

    /** The members that some reader may have, now or before the fresh items came, with no better or earlier one. */
    final List<Premise> contenders;

    /** No member is there before this. */
    final Time born;

    /** From here on no member is there for any reader. */
    final Time gone;

    /** From here on neither a member nor a better is there, given all that has come. */
    final Time died;

    /** Anything is due for its sake only between these two. */
    final Time due;

    final Time dueUntil;

    /** For ends: how far its {@link Ends#reprieves} reach. */
    final Time reprievedUntil;

    private final boolean isForEnds;
    private Stamp @Nullable [] needs;

    private Lead(List<Premise> members, List<Premise> betters, boolean isForEnds) {
        this.members = members;
        this.betters = betters;
        this.isForEnds = isForEnds;
        boolean isSimple = isForEnds || (members.size() == 1 && betters.isEmpty());
        contenders = isSimple ? members : new ArrayList<>(members.size());
        Time first = Time.NEVER;
        Time certain = Time.ALWAYS;
        Time last = Time.ALWAYS;
        Time earliest = Time.NEVER;
        Time latest = Time.ALWAYS;
        Time reprieved = Time.ALWAYS;
        Time hiddenUntil = Time.ALWAYS;
        for (int i = 0; i < members.size(); i++) {
            Premise member = members.get(i);
            Time from = member.born;
            if (!isSimple) {
                // Members that children have brought are in order only for each child.
                boolean isInOrder = i > 0 && !from.isBefore(members.get(i - 1).born);
                from = hiddenUntil(isInOrder ? from.max(hiddenUntil) : from, betters);
                hiddenUntil = from.max(member.safeUntil);
                if (!from.isBefore(member.lastsUntil())) {
                    continue;
                }
                contenders.add(member);
            }
            first = first.min(from);
            certain = certain.max(isForEnds ? member.goneBefore : member.gone);
            last = last.max(isForEnds ? member.diedBefore() : member.died());
            Time changed = member.isFresh ? member.born : member.reprievedFrom;
            changed = from.max(isForEnds || !isSimple ? changed.min(member.endsFreshly) : changed);
            if (changed.isBefore(member.lastsUntil())) {
                earliest = earliest.min(changed);
                latest = latest.max(member.lastsUntil());
            }
            reprieved = isForEnds ? reprieved.max(member.reprievedUntil) : reprieved;
        }
        for (int i = 0; i < betters.size(); i++) {
            Premise better = betters.get(i);
            Time changed = first.max(better.born).max(better.endsFreshly);
            last = last.max(better.died());
            if (!better.isFresh && changed.isBefore(better.lastsUntil())) {
                earliest = earliest.min(changed);
                latest = latest.max(better.lastsUntil());
            }
        }
        born = first;
        gone = certain;
        died = last;
        due = earliest;
        dueUntil = latest;
        reprievedUntil = reprieved;
    }

    static Lead forDerivations(List<Premise> members, List<Premise> betters) {
        return new Lead(members, betters, false);
    }

    /** Its times are as they were before the fresh ends came. */
    static Lead forEnds(List<Premise> members) {
        return new Lead(members, List.of(), true);
    }

    /** The unstable transactions that they all need. */
    static Stamp[] commonNeeds(List<Premise> premises, Marks marks) {
        Stamp[] common = premises.getFirst().needs(marks);
        for (int i = 1; i < premises.size() && common.length > 0; i++) {
            Stamp[] needs = premises.get(i).needs(marks);
            common = marks.areAmong(common, needs) ? common : marks.without(common, marks.without(common, needs));
        }
        return common;
    }

    /** The contender that stands for all. For ends, it is one that no limit of depth stops sooner than the others. */
    Premise first() {
        Premise first = contenders.isEmpty() ? members.getFirst() : contenders.getFirst();
        for (int i = 1; isForEnds && i < members.size(); i++) {
            first = members.get(i).fact().depth() < first.fact().depth() ? members.get(i) : first;
        }
        return first;
    }

    boolean leavesNoChoice() {
        return members.size() == 1 && betters.isEmpty();
    }

    /** The ends without which some reader would still have a member at this time. */
    List<End> killers(Time time) {
        List<End> killers = new ArrayList<>(contenders.size());
        for (Premise member : contenders) {
            End killer = isForEnds ? member.oldKiller : member.killer;
            if (killer != null
                    && !time.isBefore(killer.time)
                    && time.isBefore(isForEnds ? member.goneBefore : member.gone)) {
                killers.add(killer);
            }
        }
        return killers;
    }

    /** The unstable transactions that all members need. */
    Stamp[] needs(Marks marks) {
        needs = needs == null ? commonNeeds(members, marks) : needs;
        return needs;
    }

    /** Whether all members do. */
    boolean restsOn(long token) {
        for (int i = 0; i < members.size(); i++) {
            if (!members.get(i).restsOn(token)) {
                return false;
            }
        }
        return true;
    }

    /** Up to when, from a time on, every reader has had one of these all along. */
    private static Time hiddenUntil(Time from, List<Premise> others) {
        Time until = from;
        for (int i = 0; i < others.size(); i++) {
            until = until.isBefore(others.get(i).born) ? until : until.max(others.get(i).safeUntil);
        }
        return until;
    }
}
