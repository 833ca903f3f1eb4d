package org.crosswalk.lab.sim;

import java.util.List;
import java.util.function.LongSupplier;

/** The wire between two neighbours. It carries one connection at a time, and dials again whenever it can. */
final class Link {
    private final List<Host> hosts;
    private final Schedule schedule;
    private final Timing timing;
    private final Observer observer;
    private final LongSupplier connectionNumbers;

    /** Whether nothing gets through to each of the hosts. */
    private final boolean[] cutOff = new boolean[2];

    private List<End> ends = List.of();
    private boolean dialling;

    Link(List<Host> hosts, Schedule schedule, Timing timing, Observer observer, LongSupplier connectionNumbers) {
        this.hosts = hosts;
        this.schedule = schedule;
        this.timing = timing;
        this.observer = observer;
        this.connectionNumbers = connectionNumbers;
    }

    boolean atRest() {
        return !dialling;
    }

    void send(Host from, long connection, byte[] frame) {
        int side = hosts.indexOf(from);
        if (!ends.isEmpty()
                && ends.get(side).connection() == connection
                && !ends.get(side).closed()) {
            observer.sent(from.name(), hosts.get(1 - side).name(), frame);
            ends.get(1 - side).deliver(frame.clone());
        }
    }

    void hangUp(Host host, boolean tellsTheOther) {
        if (!ends.isEmpty()) {
            int side = hosts.indexOf(host);
            ends.get(side).close();
            if (tellsTheOther) {
                ends.get(1 - side).deliverClose();
            }
            wentSilent();
        }
        dialSoon();
    }

    void setCutOff(Host receiver, boolean cut) {
        cutOff[hosts.indexOf(receiver)] = cut;
        if (cut) {
            wentSilent();
        } else {
            ends.forEach(End::flush);
            dialSoon();
        }
    }

    /** Each end gives up in its own time, unless the silence has ended by then. */
    void wentSilent() {
        List<End> silent = ends;
        for (End end : silent) {
            schedule.at(schedule.within(timing.giveUpMs()), () -> {
                if (silent.equals(ends) && !(connected() && canTalk())) {
                    end.close();
                    dialSoon();
                }
            });
        }
    }

    void dialSoon() {
        if (!dialling && !connected() && canTalk()) {
            dialling = true;
            schedule.at(schedule.within(timing.dialMs()), this::dial);
        }
    }

    private void dial() {
        dialling = false;
        if (canTalk()) {
            long connection = connectionNumbers.getAsLong();
            for (End old : ends) {
                schedule.at(schedule.within(2 * timing.frameMs()), old.abandon());
            }
            ends = List.of(end(0, connection), end(1, connection));
        }
    }

    private End end(int side, long connection) {
        return new End(
                hosts.get(side).running(),
                hosts.get(1 - side).name(),
                connection,
                schedule,
                timing,
                () -> cutOff[side]);
    }

    private boolean connected() {
        return !ends.isEmpty() && ends.stream().noneMatch(End::closed);
    }

    private boolean canTalk() {
        return !cutOff[0]
                && !cutOff[1]
                && hosts.get(0).answersCallsOf(hosts.get(1))
                && hosts.get(1).answersCallsOf(hosts.get(0));
    }
}
