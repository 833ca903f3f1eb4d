package org.crosswalk.completion;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** A message is stuck on a link, and its transaction is sealed without it. A claim names edits and tables, and no data. */
record Claim(int sender, int addressee, long sequence, Stamp carrier, List<Part> parts) {
    /** An edit that counts as having arrived nowhere. */
    static final long UNKNOWN_EDIT = -1;

    /** An edit has an effect for this table of the addressee. */
    record Part(long edit, int table) {}

    static List<Part> partsOf(Message message) {
        Set<Part> parts = new LinkedHashSet<>();
        for (Delivery delivery : message.deliveries()) {
            if (delivery.row().kind() != RowId.Kind.ALIAS) {
                delivery.forEachGate(gate -> (gate.edits().isEmpty() ? List.of(UNKNOWN_EDIT) : gate.edits())
                        .forEach(edit -> parts.add(new Part(edit, delivery.row().owner()))));
            }
        }
        return List.copyOf(parts);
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

    static Claim read(Decoder in) {
        return new Claim(
                in.fixed32(),
                in.fixed32(),
                in.fixed64(),
                Stamp.read(in),
                in.list(() -> new Part(in.fixed64(), in.fixed32())));
    }

    Encoder write(Encoder out) {
        return carrier.write(writeId(out))
                .list(parts, part -> out.fixed64(part.edit()).fixed32(part.table()));
    }

    Encoder writeId(Encoder out) {
        return out.fixed32(sender).fixed32(addressee).fixed64(sequence);
    }
}
