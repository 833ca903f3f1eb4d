package org.crosswalk.lab.week;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** When each transaction is due. Every second has its quota of edits, and they fall at random moments within it. */
final class Schedule {
    enum Job {
        SINGLE,
        SHEET,
        CONFLICT,
        HOLD,
        LIFT,
        CATALOGUE,
        FAN_OUT,
        REAL_IDS,
        WITHDRAWAL,
        NEW_NUMBER
    }

    record Slot(long dueNanos, Job job, int size) {
        int second() {
            return (int) TimeUnit.NANOSECONDS.toSeconds(dueNanos);
        }
    }

    private static final double HELD_TRANSACTIONS = 0.001;
    private static final double GIVINGS_FOR_AN_EDIT = 0.01;
    private static final double NEW_NUMBERS_FOR_AN_EDIT = 0.002;
    private static final int FIRST_LIFT_SECOND = 5;
    private static final int FAN_OUT_EVERY_SECONDS = 10;

    private final Habits habits;
    private final boolean surrogate;
    private final boolean renumbers;
    private final int rate;
    private final RandomGenerator random;
    private final Map<Job, Double> owed = new EnumMap<>(Job.class);

    Schedule(Registers registers, int rate, RandomGenerator random) {
        habits = registers.habits;
        surrogate = registers.plan.surrogate();
        renumbers = registers.plan.renumbers();
        this.rate = rate;
        this.random = random;
    }

    /** The slots of one second, in order. Seconds must be asked for in turn. */
    List<Slot> second(int second) {
        List<Slot> slots = new ArrayList<>();
        fill(slots, second, Job.CONFLICT, 2 * habits.conflicts() * rate);
        fill(slots, second, Job.CATALOGUE, 1);
        fill(slots, second, Job.FAN_OUT, second % FAN_OUT_EVERY_SECONDS == 0 ? 1 : 0);
        double transactions = rate
                * (habits.inSingles()
                        + (1 - habits.inSingles()) * 2 / (habits.smallestSheet() + habits.largestSheet()));
        fill(slots, second, Job.HOLD, HELD_TRANSACTIONS * transactions);
        // Half of the holds lift, and half stand at the end.
        fill(slots, second, Job.LIFT, second < FIRST_LIFT_SECOND ? 0 : HELD_TRANSACTIONS * transactions / 2);
        fill(slots, second, Job.NEW_NUMBER, renumbers ? NEW_NUMBERS_FOR_AN_EDIT * rate : 0);
        int singlesSoFar = slots.stream().mapToInt(Slot::size).sum();
        fill(slots, second, Job.SINGLE, habits.inSingles() * rate - singlesSoFar);
        fill(slots, second, Job.SHEET, (1 - habits.inSingles()) * rate);
        if (surrogate) {
            // These come on top of the rate. Half are withdrawn, and half stand at the end.
            fill(slots, second, Job.REAL_IDS, GIVINGS_FOR_AN_EDIT * rate);
            fill(slots, second, Job.WITHDRAWAL, GIVINGS_FOR_AN_EDIT * rate / 2);
        }
        slots.sort(Comparator.comparingLong(Slot::dueNanos));
        return slots;
    }

    private void fill(List<Slot> slots, int second, Job job, double edits) {
        double left = owed.getOrDefault(job, 0.0) + edits;
        while (left > 0) {
            int size = switch (job) {
                case SHEET -> random.nextInt(habits.smallestSheet(), habits.largestSheet() + 1);
                case CONFLICT -> 2;
                default -> 1;
            };
            long due = TimeUnit.SECONDS.toNanos(second) + random.nextLong(TimeUnit.SECONDS.toNanos(1));
            slots.add(new Slot(due, job, size));
            left -= size;
        }
        owed.put(job, left);
    }
}
