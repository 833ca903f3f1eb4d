package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;

/** Says which ends have to follow whatever has been made of some leads, whichever of their members that was. */
final class Endings {
    private Endings() {}

    static List<End> due(Lead[] leads, int count, RowId about, Firing.Run run) {
        Time born = Time.ALWAYS;
        Time reprievedUntil = Time.ALWAYS;
        Time goneBefore = Time.NEVER;
        Time gone = Time.NEVER;
        for (int i = 0; i < count; i++) {
            born = born.max(leads[i].born);
            reprievedUntil = reprievedUntil.max(putOffUntil(leads[i].members));
            goneBefore = goneBefore.min(leads[i].gone);
            gone = gone.min(lastGone(leads[i].members));
        }
        boolean isReprieved = born.isBefore(reprievedUntil);
        if (!isReprieved && !haveMet(leads, count, born, about, run.work())) {
            goneBefore = Time.ALWAYS;
        }
        List<End> due = new ArrayList<>(2);
        for (int i = 0; i < count; i++) {
            for (Premise member : leads[i].members) {
                for (End end : isReprieved || member.hasFreshEnd ? member.ends : Ends.NONE) {
                    if (end.addedAt <= run.since() && !isReprieved) {
                        continue;
                    }
                    // An end that another has hidden stayed here, and has to follow once that other is put off.
                    Time hiddenFrom = end.addedAt > run.since() ? goneBefore.min(member.goneBefore) : reprievedUntil;
                    if ((end.time.isBefore(hiddenFrom) && !gone.min(member.gone).isBefore(end.time))
                            || (born.isBefore(end.reach()) && member.reprieves.contains(end))) {
                        add(end, member.ends, due, run.work());
                    }
                }
            }
        }
        return due;
    }

    /** Adds an end with its revisions, but none that no reader would see. */
    private static void add(End end, Ends all, List<End> due, Work work) {
        if (!all.hasRevisions() && !due.contains(end)) {
            due.add(end);
        }
        for (int i = 0; all.hasRevisions() && i < all.size(); i++) {
            End next = all.get(i);
            if ((next.equals(end) || next.revises(end)) && !due.contains(next) && !all.supersede(next, work)) {
                due.add(next);
            }
        }
    }

    /** The latest time to which an end has just been put off. */
    private static Time putOffUntil(List<Premise> members) {
        Time last = Time.ALWAYS;
        for (int i = 0; i < members.size(); i++) {
            for (End end : members.get(i).reprieves) {
                last = end.isWithdrawal ? last : last.max(end.time);
            }
        }
        return last;
    }

    private static Time lastGone(List<Premise> members) {
        Time last = Time.ALWAYS;
        for (int i = 0; i < members.size(); i++) {
            last = last.max(members.get(i).gone);
        }
        return last;
    }

    /** Whether all had a living member at one time. If not, their key may not leave, and this relies on the reason. */
    private static boolean haveMet(Lead[] leads, int count, Time first, RowId about, Work work) {
        List<End> killers = new ArrayList<>(0);
        Time time = first;
        for (int i = 0, met = 0; met < count; i = (i + 1) % count) {
            Time next = Time.NEVER;
            for (Premise member : leads[i].members) {
                Time from = time.max(member.born);
                next = from.isBefore(member.diedBefore()) ? next.min(from) : next;
            }
            if (next.equals(time)) {
                met++;
                continue;
            }
            for (Premise member : leads[i].members) {
                if (member.oldKiller != null && time.max(member.born).isBefore(member.goneBefore.min(next))) {
                    killers.add(member.oldKiller);
                }
            }
            if (next.equals(Time.NEVER)) {
                killers.forEach(killer -> work.rely(killer.needs, about));
                return false;
            }
            time = next;
            met = 1;
        }
        return true;
    }
}
