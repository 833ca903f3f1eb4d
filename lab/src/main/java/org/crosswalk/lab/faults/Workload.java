package org.crosswalk.lab.faults;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.value.Value;

/** Draws one campus's entries, and writes down what becomes of them. */
final class Workload {
    private static final int OPEN_SHEETS = 25;
    private static final int COURSES = 6;

    private final String campus;
    private final Logbook logbook;
    private final SplittableRandom random;
    private Ledger ledger = new Ledger(List.of());
    private long number;

    Workload(String campus, Logbook logbook, SplittableRandom random) {
        this.campus = campus;
        this.logbook = logbook;
        this.random = random;
        this.number = Ring.index(campus);
    }

    Entry next() {
        number += Ring.MOST_CAMPUSES;
        Entry entry = new Entry(number, nextDeed());
        logbook.sent.put(number, new Logbook.Sent(entry, logbook.nowMs()));
        return entry;
    }

    void answered(Entry entry, Outcome answer) {
        if (answer instanceof Outcome.Committed(String transaction, String stamp, var _)) {
            logbook.acks.put(entry.number(), new Logbook.Ack(entry, transaction, stamp, logbook.nowMs()));
            ledger.add(entry);
        } else if (!(entry.deed() instanceof Entry.Remark)) {
            // Only another campus's grade can be gone without this clerk knowing.
            throw new AssertionError(campus + " answered " + answer + " to " + entry);
        } else {
            logbook.refusals.add(new Logbook.Sent(entry, logbook.nowMs()));
        }
    }

    /** Goes on from the last entry that the peer has got back after the loss of its disk. */
    void takeStock(long kept, long saidOnOneDisk) {
        List<Logbook.Ack> lost = logbook.acksOf(campus).stream()
                .filter(ack -> ack.entry().number() > kept)
                .toList();
        lost.forEach(ack -> logbook.acks.remove(ack.entry().number()));
        logbook.wipes.add(new Logbook.Wipe(campus, saidOnOneDisk, lost));
        ledger = logbook.ledgerOf(campus);
    }

    private Entry.Deed nextDeed() {
        int dice = random.nextInt(100);
        String course = "K" + random.nextInt(COURSES);
        if (logbook.ring.isTangled() && random.nextInt(10) == 0) {
            Timetable.Section section = new Timetable.Section(course, random.nextInt(Timetable.TERMS));
            Long id = ledger.sectionIds.get(section);
            return id == null ? new Entry.Schedule(section) : new Entry.Cancel(section, id);
        }
        if (dice < 5) {
            Long id = ledger.courseIds.get(course);
            return id == null ? new Entry.Publish(course) : new Entry.Withdraw(course, id);
        }
        List<List<Value>> grades = dice < 20 ? gradesLastSeen() : List.of();
        if (!grades.isEmpty()) {
            // The few oldest grades get most remarks, so that those of different campuses meet.
            return new Entry.Remark(Sheet.number(grades.get(random.nextInt(Math.min(grades.size(), 20))), Sheet.ID));
        }
        List<Sheet> open = List.copyOf(ledger.sheets.values());
        if (open.isEmpty() || (dice < 50 && open.size() < OPEN_SHEETS)) {
            Sheet.Booking booking = logbook.ring.isTangled() ? new Sheet.Booking(freeRoom(), 0) : null;
            return new Entry.Write(new Sheet(number, number, course, 1 + random.nextInt(8), false, booking));
        }
        Sheet sheet = open.get(random.nextInt(open.size()));
        if (dice < 60) {
            return new Entry.Remove(sheet);
        }
        // Never twice in a row, since the promises leave open whether the first of two would stay listed.
        boolean tooHigh = dice >= 94 && !sheet.tooHigh();
        Sheet.Booking was = sheet.booking();
        // A sheet that is held keeps its course and room, so that what is held concerns it alone.
        boolean moves = was != null && !tooHigh && random.nextBoolean();
        Sheet.Booking booking = was == null ? null : new Sheet.Booking(moves ? freeRoom() : was.room(), was.room());
        return new Entry.Write(
                new Sheet(sheet.id(), number, moves ? course : sheet.course(), sheet.size(), tooHigh, booking));
    }

    /** The lowest, so that a key is used again soon after it is given up. */
    private long freeRoom() {
        Set<Long> taken = ledger.sheets.values().stream()
                .map(sheet -> Objects.requireNonNull(sheet.booking()).room())
                .collect(Collectors.toSet());
        return LongStream.iterate(Ring.MOST_CAMPUSES + Ring.index(campus), room -> room + Ring.MOST_CAMPUSES)
                .filter(room -> !taken.contains(room))
                .findFirst()
                .orElseThrow();
    }

    private List<List<Value>> gradesLastSeen() {
        List<Logbook.Look> looks = logbook.looks(campus);
        return looks.isEmpty()
                ? List.of()
                : List.copyOf(looks.getLast().after().rows("grade").values());
    }
}
