package org.crosswalk.recovery;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;
import org.crosswalk.completion.Escort;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Retraction;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** The two things that recovery sends as messages, so that they are durable and keep their place among the others. */
final class Errands {
    private static final int RETURN = 1;
    private static final int RETRACT = 2;

    private final Exchange exchange;
    private final Vault vault;
    private final Replay replay;

    Errands(Exchange exchange, Vault vault, Replay replay) {
        this.exchange = exchange;
        this.vault = vault;
        this.replay = replay;
    }

    /** Gives deposits back to their owner. */
    static Encoder giveBack(List<Deposit> deposits) {
        Encoder out = new Encoder().octet(RETURN);
        return out.list(deposits, deposit -> out.bytes(deposit.sealed()));
    }

    /** See {@link Retraction}. */
    static Encoder retract(long[] series) {
        return new Encoder().octet(RETRACT).longs(series);
    }

    Escort.Errand read(Neighbour sender, Stamp carrier, Decoder in) {
        int kind = in.octet();
        checkArgument(carrier.isRepair() && carrier.origin() == sender.id && (kind == RETURN || kind == RETRACT));
        return kind == RETURN ? adopting(in.list(() -> vault.open(in.bytes()))) : retracting(carrier, in.longs());
    }

    private Escort.Errand adopting(List<byte[]> pages) {
        return results -> {
            pages.forEach(page -> replay.adopt(page, results));
            return true;
        };
    }

    private Escort.Errand retracting(Stamp repair, long[] series) {
        checkArgument(series.length > 0);
        Retraction retraction = exchange.retraction(repair, series);
        return results -> {
            List<Delivery> news = retraction.next();
            if (news != null) {
                results.accept(exchange.receive(repair, news));
            }
            return news == null;
        };
    }
}
