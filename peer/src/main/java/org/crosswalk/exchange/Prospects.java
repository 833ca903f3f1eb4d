package org.crosswalk.exchange;

import java.util.List;

/** Tells early that the leads chosen so far can give nothing that is due, so that a step does not multiply their histories. */
final class Prospects {
    // For each read, what it or a later one may bring.
    private final Time[] dueAhead;
    private final Time[] reprievedAhead;

    // By how many leads are chosen.
    private final Time[] due;
    private final Time[] reprieved;
    private final Time[] born;
    private final Time[] gone;
    private final Lead[] firstToDie;

    private RowId about;
    private Work work;
    private boolean isForEnds;

    @SuppressWarnings("NullAway") // Each search begins by setting the row and the work.
    Prospects(int mostReads) {
        dueAhead = new Time[mostReads + 1];
        reprievedAhead = new Time[mostReads + 1];
        due = new Time[mostReads + 1];
        reprieved = new Time[mostReads + 1];
        born = new Time[mostReads + 1];
        gone = new Time[mostReads + 1];
        firstToDie = new Lead[mostReads + 1];
        due[0] = Time.NEVER;
        reprieved[0] = Time.ALWAYS;
        born[0] = Time.ALWAYS;
        gone[0] = Time.NEVER;
    }

    void begin(int reads, RowId row, Work current, boolean forEnds) {
        about = row;
        work = current;
        isForEnds = forEnds;
        dueAhead[reads] = Time.NEVER;
        reprievedAhead[reads] = Time.ALWAYS;
    }

    /** To be called for each read, from the last to the first. */
    void expect(int read, List<Lead> leads) {
        Time earliest = dueAhead[read + 1];
        Time latest = reprievedAhead[read + 1];
        for (int i = 0; i < leads.size(); i++) {
            earliest = earliest.min(leads.get(i).due);
            latest = latest.max(leads.get(i).reprievedUntil);
        }
        dueAhead[read] = earliest;
        reprievedAhead[read] = latest;
    }

    /** Adds a lead for a read to those before. Returns false if nothing can come of them. */
    boolean take(int read, Lead lead) {
        int taken = read + 1;
        due[taken] = due[read].min(lead.due);
        reprieved[taken] = reprieved[read].max(lead.reprievedUntil);
        born[taken] = born[read].max(lead.born);
        gone[taken] = gone[read].min(lead.gone);
        firstToDie[taken] = read == 0 || lead.died.isBefore(firstToDie[read].died) ? lead : firstToDie[read];
        if (born[taken].stamp().clock() > work.horizon) {
            return false;
        }
        if (born[taken].isBefore(reprieved[taken].max(reprievedAhead[taken]))) {
            return true;
        }
        if (!born[taken].max(due[taken].min(dueAhead[taken])).isBefore(gone[taken])) {
            return false;
        }
        if (born[taken].isBefore(firstToDie[taken].died) || (work.isSupply() && !isForEnds)) {
            return true;
        }
        // It is dead at birth, so not even its key may leave.
        for (End killer : firstToDie[taken].killers(born[taken])) {
            work.rely(killer.needs, about);
        }
        return false;
    }
}
