package org.crosswalk.upgrade.picture;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** The transactions that the earlier release held. They stay listed for as long as the picture shows. */
record PictureHolds(Peer peer, Batch batch) {
    void add(Tau stamp, Hold hold) {
        batch.put(
                PictureSpace.HOLD.key().tau(stamp),
                new Encoder()
                        .text(hold.transaction())
                        .text(hold.reason())
                        .text(hold.message())
                        .text(hold.table().name())
                        .values(hold.key()));
    }

    List<Hold> page(@Nullable String afterCursor, int limit) {
        List<Hold> page = new ArrayList<>();
        Tau first = afterCursor == null ? Tau.NONE : Tau.parse(afterCursor).next();
        batch.scan(PictureSpace.HOLD.key(), PictureSpace.HOLD.key().tau(first), (key, record) -> {
            Decoder in = new Decoder(record);
            String cursor =
                    new Decoder(key, PictureSpace.HOLD.key().size()).tau().sortable();
            page.add(new Hold(
                    in.text(),
                    in.text(),
                    in.text(),
                    requireNonNull(peer.tables().get(in.text())),
                    in.values(),
                    cursor));
            return page.size() < limit;
        });
        return page;
    }
}
