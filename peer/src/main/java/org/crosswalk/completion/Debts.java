package org.crosswalk.completion;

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
        int unsettled;
        final List<Owed> owed = new ArrayList<>(1);
    }

    private final Map<Message.Wave, Debt> debts = new HashMap<>();

    void sent(Message.Wave wave) {
        debts.computeIfAbsent(wave, _ -> new Debt()).unsettled++;
    }

    void settled(Message.Wave wave) {
        Debt debt = debts.get(wave);
        if (debt != null && --debt.unsettled == 0) {
            debts.remove(wave);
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
