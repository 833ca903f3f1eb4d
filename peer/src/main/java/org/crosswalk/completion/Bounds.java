package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.jspecify.annotations.Nullable;

/** The origin's answer to a claim: the tables in which some of its parts can change anything about their subjects. */
record Bounds(Stamp carrier, int sender, int addressee, long number, List<Group> groups) implements Notice {
    /** For some tables of a peer, one bit each. Two may share a bit. */
    record Tables(int peer, int bits) {}

    /** {@code parts} are positions in the claim. */
    record Group(List<Tables> tables, List<Integer> parts) {}

    /** The bits of all tables. */
    static final int ALL = -1;

    /** Leaves out the parts for which the function gives nothing. */
    static Bounds from(Claim claim, Function<Part, Optional<Set<Relation>>> reach) {
        Map<Set<Relation>, List<Integer>> groups = new LinkedHashMap<>();
        int position = 0;
        for (Part part : claim.parts) {
            Set<Relation> tables = reach.apply(part).orElse(null);
            if (tables != null) {
                groups.computeIfAbsent(tables, _ -> new ArrayList<>()).add(position);
            }
            position++;
        }
        List<Group> all = new ArrayList<>();
        groups.forEach((tables, parts) -> all.add(new Group(byPeer(tables), parts)));
        return new Bounds(claim.carrier(), claim.sender, claim.addressee, claim.number, all);
    }

    static @Nullable Bounds of(Claim claim, List<Notice> ofCarrier) {
        for (Notice notice : ofCarrier) {
            if (notice instanceof Bounds bounds && claim.isOn(bounds.sender, bounds.addressee, bounds.number)) {
                return bounds;
            }
        }
        return null;
    }

    static Bounds read(Decoder in) {
        return new Bounds(
                Stamp.read(in),
                in.fixed32(),
                in.fixed32(),
                in.number(),
                in.list(() -> new Group(in.list(() -> new Tables(in.fixed32(), in.fixed32())), in.list(in::integer))));
    }

    /** For each part that it speaks of, the bits of a peer's tables. */
    Map<Integer, Integer> at(int peer) {
        Map<Integer, Integer> found = new TreeMap<>();
        for (Group group : groups) {
            int bits = group.tables().stream()
                    .filter(each -> each.peer() == peer)
                    .mapToInt(Tables::bits)
                    .sum();
            group.parts().forEach(part -> found.put(part, bits));
        }
        return found;
    }

    static int bitOf(Relation table) {
        return 1 << (table.id() & (Integer.SIZE - 1));
    }

    @Override
    public int packedBytes() {
        return groups.stream()
                .mapToInt(group ->
                        64 + 24 * group.tables().size() + 8 * group.parts().size())
                .sum();
    }

    @Override
    public Encoder writeId(Encoder out) {
        return out.octet(BOUNDS).fixed32(sender).fixed32(addressee).number(number);
    }

    @Override
    public Encoder write(Encoder out) {
        carrier.write(out.octet(BOUNDS)).fixed32(sender).fixed32(addressee).number(number);
        return out.list(groups, group -> {
            out.list(group.tables(), each -> out.fixed32(each.peer()).fixed32(each.bits()));
            out.list(group.parts(), part -> out.number(part));
        });
    }

    private static List<Tables> byPeer(Set<Relation> tables) {
        Map<Integer, Integer> bits = new TreeMap<>();
        tables.forEach(table -> bits.merge(Ids.of(table.peer()), bitOf(table), (some, more) -> some | more));
        return bits.entrySet().stream()
                .map(each -> new Tables(each.getKey(), each.getValue()))
                .toList();
    }
}
