package org.crosswalk.lab.week;

import java.util.List;

/**
 * Where the time of one engine's thread went, or of several together, in seconds. The scheduler counts the first three. It does not say
 * what a thread sleeps for, so the rest is shared out by what the looks at the sleeping thread found.
 */
record EngineTime(double computing, double inKernel, double queued, double onDisk, double blocked, double idle) {
    record Look(double second, Proc.Times times) {}

    static final EngineTime NONE = new EngineTime(0, 0, 0, 0, 0, 0);

    /** From the first of these looks at one thread to the last. */
    static EngineTime of(List<Look> looks) {
        if (looks.isEmpty()) {
            return NONE;
        }
        Proc.Times first = looks.getFirst().times();
        Proc.Times last = looks.getLast().times();
        double onCore = last.onCore() - first.onCore();
        double inKernel = Math.min(onCore, last.inKernel() - first.inKernel());
        double queued = last.queued() - first.queued();
        double asleep = Math.max(0, looks.getLast().second() - looks.getFirst().second() - onCore - queued);
        double each = asleep / Math.max(1, looks.size() - count(looks, Proc.State.RUNNABLE));
        double onDisk = each * count(looks, Proc.State.ON_DISK);
        double blocked = each * count(looks, Proc.State.BLOCKED);
        return new EngineTime(onCore - inKernel, inKernel, queued, onDisk, blocked, asleep - onDisk - blocked);
    }

    private static long count(List<Look> looks, Proc.State state) {
        return looks.stream().filter(look -> look.times().state() == state).count();
    }

    EngineTime plus(EngineTime other) {
        return new EngineTime(
                computing + other.computing,
                inKernel + other.inKernel,
                queued + other.queued,
                onDisk + other.onDisk,
                blocked + other.blocked,
                idle + other.idle);
    }

    double busy() {
        return computing + inKernel + queued + onDisk + blocked;
    }

    String summary() {
        return "computing %s, in the kernel %s, queued for a core %s, on disk %s, blocked %s, idle %s"
                .formatted(
                        share(computing), share(inKernel), share(queued), share(onDisk), share(blocked), share(idle));
    }

    private String share(double seconds) {
        return Report.share(seconds, busy() + idle);
    }
}
