package org.crosswalk.core.delivery;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;

/** What a peer that recovers and its neighbours tell each other in the order of their messages. */
public sealed interface RepairNote {
    /** A page of what the sender has from the receiver's earlier lives: by the hash of a change, how many. */
    record Inventory(boolean isFirst, boolean isLast, Map<Long, Integer> counts) implements RepairNote {}

    /** A page of the receiver's inventory that the sender no longer says. */
    record Leftovers(Map<Long, Integer> counts) implements RepairNote {}

    /** The sender has sent all that has come to it through so many recovering peers. It names those that it has newly heard of. */
    record Supplied(int depth, List<Integer> fellows) implements RepairNote {}

    /** The sender has lost what it was to keep of these retired neighbours. The receiver is to keep the leftovers that came from them. */
    record LostSources(List<Integer> retired) implements RepairNote {}

    default void write(Encoder out) {
        switch (this) {
            case Inventory note -> write(out.octet(0).flag(note.isFirst).flag(note.isLast), note.counts);
            case Leftovers note -> write(out.octet(1), note.counts);
            case LostSources note -> out.octet(3).list(note.retired, peer -> out.number(peer));
            case Supplied note -> out.octet(2).number(note.depth).list(note.fellows, peer -> out.number(peer));
        }
    }

    private static void write(Encoder out, Map<Long, Integer> counts) {
        out.list(counts.entrySet(), each -> out.fixed64(each.getKey()).signed(each.getValue()));
    }

    static RepairNote read(Decoder in) {
        return switch (in.octet()) {
            case 0 -> new Inventory(in.flag(), in.flag(), readCounts(in));
            case 1 -> new Leftovers(readCounts(in));
            case 2 -> new Supplied(in.integer(), in.list(in::integer));
            case 3 -> new LostSources(in.list(in::integer));
            default -> throw new IllegalArgumentException("an unknown note");
        };
    }

    private static Map<Long, Integer> readCounts(Decoder in) {
        Map<Long, Integer> counts = new LinkedHashMap<>();
        for (int left = in.count(); left > 0; left--) {
            counts.put(in.fixed64(), (int) in.signed());
        }
        return counts;
    }
}
