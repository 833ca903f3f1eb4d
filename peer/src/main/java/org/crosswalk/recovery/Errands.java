package org.crosswalk.recovery;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.crosswalk.completion.Escort;
import org.crosswalk.completion.Excuses;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Inventories;
import org.crosswalk.exchange.Retraction;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** The things that recovery sends as messages, so that they are durable and keep their place among the others. */
final class Errands {
    private static final int RETURN = 1;
    private static final int RETRACT = 2;
    private static final int EXCUSE = 3;
    private static final int OPEN_INVENTORY = 4;
    private static final int END_INVENTORY = 5;

    private final Exchange exchange;
    private final Vault vault;
    private final Replay replay;
    private final Excuses excuses;
    private final int self;

    Errands(Exchange exchange, Vault vault, Replay replay, Excuses excuses, int self) {
        this.excuses = excuses;
        this.self = self;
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

    /** Leaves {@link Excuses} with a neighbour, or gives them back. */
    static Encoder excuse(int owner, List<Stamp> shown) {
        Encoder out = new Encoder().octet(EXCUSE).fixed32(owner);
        return out.list(shown, transaction -> transaction.write(out));
    }

    /** See {@link Inventories}. */
    static Encoder openInventory(Collection<Integer> tables) {
        Encoder out = new Encoder().octet(OPEN_INVENTORY);
        return out.list(tables, out::fixed32);
    }

    static Encoder endInventory(Stamp last) {
        return last.write(new Encoder().octet(END_INVENTORY));
    }

    Escort.Errand read(Neighbour sender, Stamp carrier, Decoder in) {
        int kind = in.octet();
        checkArgument(carrier.isRepair() && carrier.origin() == sender.id);
        return switch (kind) {
            case RETURN -> adopting(carrier, in.list(() -> vault.open(in.bytes())));
            case RETRACT -> retracting(carrier, in.longs());
            case EXCUSE -> excusing(sender, in.fixed32(), in.list(() -> Stamp.read(in)));
            case OPEN_INVENTORY -> {
                List<Integer> tables = in.list(in::fixed32);
                yield atOnce(() -> exchange.refit().inventories().open(sender.id, tables));
            }
            case END_INVENTORY -> {
                Stamp last = Stamp.read(in);
                yield atOnce(() -> exchange.refit().inventories().end(sender.id, last));
            }
            default -> throw new IllegalArgumentException("there is no errand of kind " + kind);
        };
    }

    private Escort.Errand excusing(Neighbour sender, int owner, List<Stamp> shown) {
        checkArgument(owner == sender.id || owner == self);
        return atOnce(() -> excuses.keep(owner, shown));
    }

    private static Escort.Errand atOnce(Runnable errand) {
        return _ -> {
            errand.run();
            return true;
        };
    }

    private Escort.Errand adopting(Stamp supply, List<byte[]> pages) {
        return results -> {
            pages.forEach(page -> replay.adopt(page, result -> results.accept(supply, result)));
            return true;
        };
    }

    private Escort.Errand retracting(Stamp repair, long[] series) {
        checkArgument(series.length > 0);
        Retraction retraction = exchange.retraction(repair, series);
        return results -> {
            Map<Stamp, List<Delivery>> news = retraction.next();
            if (news != null) {
                news.forEach((carrier, some) -> results.accept(carrier, exchange.receive(carrier, some)));
            }
            return news == null;
        };
    }
}
