package org.crosswalk.lab.faults;

import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;

/**
 * Promise 2. No earlier entry replaces a later one, each step names the entries that it shows, and whatever an origin
 * entered before something that shows is itself shown, overtaken by a later entry on its sheet, or listed as held.
 */
record OriginsKeepTheirOrder() implements Checker {
    @Override
    public void check(Logbook logbook, String peer, Consumer<String> complain) {
        logbook.streams(peer).forEach(stream -> checkSteps(logbook, stream, complain));
        for (int distance = 1; distance < Ring.REACH; distance++) {
            String origin = logbook.ring.name(Ring.index(peer) - distance);
            List<Logbook.Ack> acks = logbook.acksOf(origin);
            logbook.looks(peer).forEach(look -> checkGaps(logbook, acks, Ring.index(origin), look, complain));
        }
    }

    private static void checkSteps(Logbook logbook, Logbook.Stream stream, Consumer<String> complain) {
        Map<List<Value>, Long> latest = new HashMap<>();
        stream.start().rows("sheet").forEach((key, row) -> latest.put(key, Sheet.number(row, Sheet.ENTRY)));
        for (Logbook.Event event : stream.events()) {
            for (Step.Change change : event.step().changes()) {
                List<Value> row = change.row();
                if (row != null && change.table().name().equals("sheet")) {
                    long entry = Sheet.number(row, Sheet.ENTRY);
                    Long earlier = latest.put(change.key(), entry);
                    if (earlier != null && earlier >= entry) {
                        complain.accept("at %d ms, entry %d replaces %d".formatted(event.atMs(), entry, earlier));
                    }
                    Logbook.Ack ack = logbook.acks.get(entry);
                    if (ack != null && !event.step().transactions().contains(ack.transaction())) {
                        complain.accept("a step shows " + ack + " and names only "
                                + event.step().transactions());
                    }
                }
            }
        }
    }

    /** A hold may lift while it is being listed, so the second query of the look is the one that must have no gap. */
    private static void checkGaps(
            Logbook logbook, List<Logbook.Ack> acks, int home, Logbook.Look look, Consumer<String> complain) {
        long newest = look.before().rows("sheet").values().stream()
                .filter(row -> Sheet.number(row, Sheet.HOME) == home)
                .mapToLong(row -> Sheet.number(row, Sheet.ENTRY))
                .max()
                .orElse(0);
        Set<String> held = look.held().stream().map(Hold::transaction).collect(toSet());
        Map<Long, Logbook.Ack> unexplained = new HashMap<>();
        for (Logbook.Ack ack : acks) {
            Sheet sheet = switch (ack.entry().deed()) {
                case Entry.Write write -> write.sheet();
                case Entry.Remove remove -> remove.sheet();
                default -> null;
            };
            if (sheet == null) {
                continue;
            }
            List<Value> row = look.after().rows("sheet").get(Sheet.key(sheet.id()));
            boolean shown = ack.entry().deed() instanceof Entry.Remove
                    ? row == null && logbook.wasSentBy(ack.entry().number(), look.endedMs())
                    : row != null
                            && Sheet.number(row, Sheet.ENTRY) == ack.entry().number();
            if (shown || held.contains(ack.transaction())) {
                unexplained.remove(sheet.id());
            } else if (ack.entry().number() < newest) {
                unexplained.put(sheet.id(), ack);
            }
        }
        unexplained
                .values()
                .forEach(ack -> complain.accept("at %d ms, entry %d shows, but %s is neither shown nor held"
                        .formatted(look.beganMs(), newest, ack)));
    }
}
