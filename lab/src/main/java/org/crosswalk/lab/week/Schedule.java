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
        FAN_OUT
    }

    record Slot(long dueNanos, Job job, int size) {
        int second() {
            return (int) TimeUnit.NANOSECONDS.toSeconds(dueNanos);
        }
    }

    static final double CONFLICTS = 0.01;

    private static final int SMALLEST_SHEET = 20;
    private static final int LARGEST_SHEET = 200;
    private static final double IN_SINGLES = 0.2;
    private static final double HELD_TRANSACTIONS = 0.001;
    private static final int FIRST_LIFT_SECOND = 5;
    private static final int FAN_OUT_EVERY_SECONDS = 10;

    private final int rate;
    private final RandomGenerator random;
    private final Map<Job, Double> owed = new EnumMap<>(Job.class);

    Schedule(int rate, RandomGenerator random) {
        this.rate = rate;
        this.random = random;
    }

    /** The slots of one second, in order. Seconds must be asked for in turn. */
    List<Slot> second(int second) {
        List<Slot> slots = new ArrayList<>();
        fill(slots, second, Job.CONFLICT, 2 * CONFLICTS * rate);
        fill(slots, second, Job.CATALOGUE, 1);
        fill(slots, second, Job.FAN_OUT, second % FAN_OUT_EVERY_SECONDS == 0 ? 1 : 0);
        double transactions = rate * (IN_SINGLES + (1 - IN_SINGLES) * 2 / (SMALLEST_SHEET + LARGEST_SHEET));
        fill(slots, second, Job.HOLD, HELD_TRANSACTIONS * transactions);
        // Half of the holds lift, and half stand at the end.
        fill(slots, second, Job.LIFT, second < FIRST_LIFT_SECOND ? 0 : HELD_TRANSACTIONS * transactions / 2);
        int singlesSoFar = slots.stream().mapToInt(Slot::size).sum();
        fill(slots, second, Job.SINGLE, IN_SINGLES * rate - singlesSoFar);
        fill(slots, second, Job.SHEET, (1 - IN_SINGLES) * rate);
        slots.sort(Comparator.comparingLong(Slot::dueNanos));
        return slots;
    }

    private void fill(List<Slot> slots, int second, Job job, double edits) {
        double left = owed.getOrDefault(job, 0.0) + edits;
        while (left > 0) {
            int size = switch (job) {
                case SHEET -> random.nextInt(SMALLEST_SHEET, LARGEST_SHEET + 1);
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
