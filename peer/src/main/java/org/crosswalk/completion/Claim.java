package org.crosswalk.completion;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Sightings;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.jspecify.annotations.Nullable;

/** A message is stuck on a link, and its transaction is sealed without it. A claim names edits, tables and hashes, and no data. */
record Claim(int sender, int addressee, long sequence, Stamp carrier, List<Part> parts) {
    /** An edit that counts as having arrived nowhere. */
    static final long UNKNOWN_EDIT = -1;

    /**
     * An edit has an effect for a row of this table of the addressee.
     *
     * @param key the tags of the row's key; empty if the claim does not say which row
     * @param ends whether it ends something there
     */
    record Part(long edit, int table, List<Integer> key, boolean ends) {
        Part(long edit, int table) {
            this(edit, table, List.of(), true);
        }
    }

    /** Without their rows, which is cheap enough to do for every message. */
    static List<Part> partsOf(Message message) {
        return partsOf(message, null);
    }

    /** The same with the rows of its message, so that it holds up less. */
    Claim precise(Message message, Sightings sightings) {
        return new Claim(sender, addressee, sequence, carrier, partsOf(message, sightings));
    }

    private static List<Part> partsOf(Message message, @Nullable Sightings tags) {
        Set<Part> parts = new LinkedHashSet<>();
        for (Delivery delivery : message.deliveries()) {
            if (delivery.row().kind() != RowId.Kind.ALIAS) {
                List<Integer> key = tags == null
                        ? List.of()
                        : delivery.row().key().stream().map(tags::tag).toList();
                boolean ends = tags == null || !delivery.news().isEmpty();
                delivery.forEachGate(gate -> (gate.edits().isEmpty() ? List.of(UNKNOWN_EDIT) : gate.edits())
                        .forEach(edit -> parts.add(new Part(edit, delivery.row().owner(), key, ends))));
            }
        }
        return List.copyOf(parts);
    }

    /** See {@link Sequels}. */
    boolean isSequel() {
        return sender == addressee;
    }

    /** The same with only its tables, which is shorter and holds up more. */
    Claim coarse() {
        return new Claim(
                sender,
                addressee,
                sequence,
                carrier,
                parts.stream()
                        .map(part -> new Part(UNKNOWN_EDIT, part.table()))
                        .distinct()
                        .toList());
    }

    /** One claim for this message and a later one of the same link and carrier. */
    Claim andThen(Claim later) {
        return new Claim(
                sender,
                addressee,
                later.sequence,
                carrier,
                Stream.concat(parts.stream(), later.parts.stream()).distinct().toList());
    }

    static Claim read(Decoder in) {
        return new Claim(
                in.fixed32(),
                in.fixed32(),
                in.fixed64(),
                Stamp.read(in),
                in.list(() -> new Part(in.fixed64(), in.fixed32(), in.list(in::fixed32), in.flag())));
    }

    Encoder write(Encoder out) {
        return carrier.write(writeId(out))
                .list(
                        parts,
                        part -> out.fixed64(part.edit())
                                .fixed32(part.table())
                                .list(part.key(), out::fixed32)
                                .flag(part.ends()));
    }

    Encoder writeId(Encoder out) {
        return out.fixed32(sender).fixed32(addressee).fixed64(sequence);
    }
}
