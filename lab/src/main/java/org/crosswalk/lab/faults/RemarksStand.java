package org.crosswalk.lab.faults;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;

/**
 * Promises 2 and 3, for the cell that several campuses edit. No step takes a remark back to an earlier one, an own remark shows
 * in every later read unless a later one does, and a remark is refused only if its grade may be gone.
 */
record RemarksStand() implements Checker {
    @Override
    public void check(Logbook logbook, String peer, Consumer<String> complain) {
        Map<Value, String> stamps = new HashMap<>();
        logbook.wipes.forEach(wipe -> wipe.lost().forEach(ack -> note(stamps, ack)));
        logbook.acks.values().forEach(ack -> note(stamps, ack));
        logbook.streams(peer).forEach(stream -> checkSteps(stream, stamps, complain));
        logbook.acksOf(peer).forEach(ack -> checkOwn(logbook, peer, ack, stamps, complain));
        checkRefusals(logbook, peer, complain);
    }

    private static void note(Map<Value, String> stamps, Logbook.Ack ack) {
        stamps.put(new Value.Int(ack.entry().number()), ack.stamp());
    }

    private static String stamp(List<Value> grade, Map<Value, String> stamps) {
        return stamps.getOrDefault(grade.get(Sheet.REMARK), "");
    }

    private static void checkSteps(Logbook.Stream stream, Map<Value, String> stamps, Consumer<String> complain) {
        Map<List<Value>, List<Value>> grades = new HashMap<>(stream.start().rows("grade"));
        for (Logbook.Event event : stream.events()) {
            for (Step.Change change : event.step().changes()) {
                List<Value> row = change.row();
                if (row != null && change.table().name().equals("grade")) {
                    List<Value> before = grades.put(change.key(), row);
                    if (before != null && stamp(row, stamps).compareTo(stamp(before, stamps)) < 0) {
                        complain.accept(
                                "at %d ms, the remark goes back from %s to %s".formatted(event.atMs(), before, row));
                    }
                }
            }
        }
    }

    private static void checkOwn(
            Logbook logbook, String peer, Logbook.Ack ack, Map<Value, String> stamps, Consumer<String> complain) {
        if (ack.entry().deed() instanceof Entry.Remark(long grade)) {
            for (Logbook.Look look : logbook.looks(peer)) {
                List<Value> row = look.before().rows("grade").get(Sheet.key(grade));
                if (row != null
                        && look.beganMs() > ack.atMs()
                        && stamp(row, stamps).compareTo(ack.stamp()) < 0
                        && !logbook.mayBeAnOldCopy(peer, look.beganMs(), look.endedMs())) {
                    complain.accept("a read at %d ms has %s, and lacks %s".formatted(look.beganMs(), row, ack));
                }
            }
        }
    }

    private static void checkRefusals(Logbook logbook, String peer, Consumer<String> complain) {
        Map<Long, Long> removalTimes = logbook.removalTimes();
        for (Logbook.Sent refusal : logbook.refusals) {
            // A peer that has lost a disk may since hold a sheet that it had shown, or may have lost its own.
            if (Entry.origin(refusal.entry().number()) == Ring.index(peer)
                    && refusal.entry().deed() instanceof Entry.Remark(long grade)
                    && removalTimes.getOrDefault(Sheet.of(grade), Long.MAX_VALUE) > refusal.atMs()
                    && logbook.faults.stream()
                            .noneMatch(fault -> fault.harm().takesTheDisk()
                                    && fault.touched().contains(peer)
                                    && fault.overlaps(0, refusal.atMs()))) {
                complain.accept("it refused " + refusal + ", although it had shown the grade");
            }
        }
    }
}
