package org.crosswalk.lab.register;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.model.api.Outcome;

/**
 * Says when the new numbers of one transaction, or their undo, may be refused. Each such refusal is a known issue, and must name its way on. A plain new
 * number is never among them, nor is its plain undo at home or at a neighbour.
 */
record Renumberings(Consortium consortium, List<Event> events, int transaction) {
    static final String ONE_BY_ONE = "in a transaction of its own";
    static final String TYPE_BACK = "enter the former value again";

    static boolean says(Outcome outcome, String wayOn) {
        return outcome instanceof Outcome.Refused refusal && refusal.message().endsWith(wayOn);
    }

    /** A number passes to or from another peer's row, among three peers or more. */
    boolean excuse(Outcome outcome) {
        return says(outcome, ONE_BY_ONE)
                && passANumber()
                && consortium.shapes().size() > 2
                && renames().anyMatch(this::isOfAnothersRow);
    }

    /** A number has passed among three peers or more; or its row is far from home, has had other numbers, or is undone at a host in an outage. */
    boolean excuseUndo(Outcome outcome, boolean isInOutage) {
        if (says(outcome, ONE_BY_ONE)) {
            return passANumber() && consortium.shapes().size() > 2;
        }
        return says(outcome, TYPE_BACK)
                && renames()
                        .anyMatch(rename -> homesOf(rename).anyMatch(home -> needsARelay(rename.peer(), home))
                                || (isInOutage && isOfAnothersRow(rename))
                                || hasOtherNumbersFromAHost(rename));
    }

    private boolean hasOtherNumbersFromAHost(Event rename) {
        List<Event> ofTheRow = events.stream()
                .filter(event -> isRename(event) && !Collections.disjoint(event.row(), rename.row()))
                .toList();
        return ofTheRow.stream().anyMatch(event -> event.transaction() != transaction)
                && ofTheRow.stream().anyMatch(this::isOfAnothersRow);
    }

    private boolean passANumber() {
        return events.stream()
                .filter(taking -> taking.transaction() == transaction
                        && (isRename(taking) || taking.act().verb() == Act.Verb.ENTER))
                .anyMatch(taking -> renames()
                        .anyMatch(giving -> !giving.row().equals(taking.row())
                                && giving.act().row().equals(taking.act().to())));
    }

    private Stream<Event> renames() {
        return events.stream().filter(event -> event.transaction() == transaction && isRename(event));
    }

    private static boolean isRename(Event event) {
        return event.act().verb() == Act.Verb.RENAME && event.act().row().kind() != Kind.EXAM;
    }

    private Stream<String> homesOf(Event rename) {
        return rename.row().stream().map(entry -> events.get(entry).peer());
    }

    private boolean isOfAnothersRow(Event rename) {
        return homesOf(rename).anyMatch(home -> !home.equals(rename.peer()));
    }

    private boolean needsARelay(String from, String to) {
        return !from.equals(to)
                && consortium.reach(from, null).contains(to)
                && !consortium.links().contains(new Consortium.Link(from, to));
    }
}
