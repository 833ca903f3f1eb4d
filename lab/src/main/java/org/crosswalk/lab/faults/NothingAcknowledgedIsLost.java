package org.crosswalk.lab.faults;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.model.value.Value;

/**
 * Promise 1. An origin shows each entry from its acknowledgement on, and gives no id twice. A lost disk takes no more
 * entries with it than status had counted, and none that another peer ever showed.
 */
record NothingAcknowledgedIsLost() implements Checker {
    @Override
    public void check(Logbook logbook, String peer, Consumer<String> complain) {
        List<Logbook.Ack> acks = logbook.acksOf(peer);
        for (Logbook.Look look : logbook.looks(peer)) {
            acks.reversed().stream()
                    .filter(ack -> ack.atMs() < look.beganMs())
                    .findFirst()
                    .filter(_ -> !logbook.mayBeAnOldCopy(peer, look.beganMs(), look.endedMs()))
                    .filter(ack -> Logbook.tally(look.before()) < ack.entry().number())
                    .ifPresent(ack -> complain.accept("a read at " + look.beganMs() + " ms lacks " + ack));
        }
        Set<String> ids = new HashSet<>();
        Set<Value> lostElsewhere = new HashSet<>();
        for (Logbook.Wipe wipe : logbook.wipes) {
            if (wipe.peer().equals(peer) && wipe.lost().size() > wipe.saidOnOneDisk()) {
                complain.accept(
                        "status counted " + wipe.saidOnOneDisk() + " on one disk, but these were lost: " + wipe.lost());
            }
            for (Logbook.Ack ack : wipe.lost()) {
                ids.add(ack.transaction());
                if (!wipe.peer().equals(peer)) {
                    lostElsewhere.add(new Value.Int(ack.entry().number()));
                }
            }
        }
        acks.stream()
                .filter(ack -> !ids.add(ack.transaction()))
                .forEach(ack -> complain.accept("an id is reused by " + ack));
        logbook.forEachView(
                peer,
                view -> view.tables().rows("grade").values().stream()
                        .filter(row -> lostElsewhere.contains(row.get(Sheet.ENTRY))
                                || lostElsewhere.contains(row.get(Sheet.REMARK)))
                        .forEach(row -> complain.accept(
                                "an entry had come here, and was still lost with its origin's disk: " + row)));
    }
}
