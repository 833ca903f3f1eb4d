package org.crosswalk.completion;

import com.google.common.collect.TreeMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when to acknowledge a message: once this peer has no unsettled message of the same transaction one hop deeper.
 * Depth only grows along a chain of waiting, so a cycle cannot deadlock; and after a crash, the outboxes tell it all again.
 */
final class Debts {
    private record Owed(Link link, long sequence) {}

    private static final class Debt {
        final long number;
        final List<Owed> owed = new ArrayList<>(1);
        int unsettled;

        Debt(long number) {
            this.number = number;
        }
    }

    private final Map<Message.Wave, Debt> debts = new HashMap<>();
    private final TreeMultimap<Integer, Long> numbersByOrigin = TreeMultimap.create();
    private long last;

    void sent(Message.Wave wave) {
        Debt debt = debts.computeIfAbsent(wave, _ -> new Debt(++last));
        if (debt.unsettled++ == 0) {
            numbersByOrigin.put(wave.carrier().origin(), debt.number);
        }
    }

    void settled(Message.Wave wave) {
        Debt debt = debts.get(wave);
        if (debt != null && --debt.unsettled == 0) {
            debts.remove(wave);
            numbersByOrigin.remove(wave.carrier().origin(), debt.number);
            debt.owed.forEach(owed -> acknowledge(owed.link(), owed.sequence()));
        }
    }

    void taken(Link link, long sequence, Message.Wave wave) {
        Debt debt = debts.get(wave.next());
        if (debt == null) {
            acknowledge(link, sequence);
        } else {
            debt.owed.add(new Owed(link, sequence));
            link.owed.add(sequence);
        }
    }

    /** The number of the latest wave that has been sent. */
    long last() {
        return last;
    }

    /** Whether an origin's waves are all settled, up to the one with this number. */
    boolean areSettled(int origin, long number) {
        return numbersByOrigin.get(origin).floor(number) == null;
    }

    boolean isOpen(Message.Wave wave) {
        return debts.containsKey(wave);
    }

    /** An absent neighbour will send the message again, and be answered then. */
    private static void acknowledge(Link link, long sequence) {
        link.owed.remove(sequence);
        if (link.isConnected) {
            link.toAcknowledge.add(sequence);
        }
    }
}
