package org.crosswalk.completion;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Decoder;
import org.jspecify.annotations.Nullable;

/** Takes in a neighbour's frames, and acknowledges each message when all that it has caused is acknowledged or claimed. */
final class Intake {
    private final Exchange.Parts parts;
    private final Exchange exchange;
    private final Customs customs;
    private final Board board;
    private final Claims claims;
    private final Debts debts;
    private final Visibility visibility;
    private final Dispatch dispatch;
    private final Finishing finishing;
    private final Turn turn;
    private final int self;

    Intake(
            Exchange.Parts parts,
            Exchange exchange,
            Customs customs,
            Board board,
            Claims claims,
            Debts debts,
            Visibility visibility,
            Dispatch dispatch,
            Finishing finishing,
            Turn turn) {
        this.parts = parts;
        this.exchange = exchange;
        this.customs = customs;
        this.board = board;
        this.claims = claims;
        this.debts = debts;
        this.visibility = visibility;
        this.dispatch = dispatch;
        this.finishing = finishing;
        this.turn = turn;
        self = parts.policy().self();
    }

    Consumer<LongConsumer> read(Link link, Decoder in, Escort escort) {
        Frame frame = Frame.read(in, link.unpacker);
        List<Runnable> messages = new ArrayList<>(frame.messages.size());
        for (Message message : frame.messages) {
            List<Delivery> deliveries = message.deliveries();
            for (Delivery delivery : deliveries) {
                customs.check(link.id, delivery);
            }
            BooleanSupplier errand = message.isErrand()
                    ? escort.read(link.name, message.carrier(), message.depth(), message.data())
                    : null;
            messages.add(() -> receive(link, message, deliveries, errand, escort));
        }
        frame.wills.forEach(will -> checkArgument(will.carrier().origin() == link.id));
        return clock -> {
            clock.accept(frame.clock);
            take(link, frame);
            messages.forEach(Runnable::run);
        };
    }

    private void take(Link link, Frame frame) {
        Link.Connection connection = requireNonNull(link.connection);
        link.hear(frame, connection, turn.nowMs);
        turn.activity += connection.feed.hear(frame) ? 1 : 0;
        frame.marks.forEach(mark -> board.mark(mark, link));
        frame.notices.forEach(notice -> board.add(notice, link));
        frame.seals.forEach(seal -> board.seal(seal, link));
        frame.interests.forEach(connection.gossip::answer);
        if (!frame.wills.isEmpty()) {
            link.wills.put(frame.wills.stream()
                    .filter(will -> !board.isSealed(will.carrier()))
                    .toList());
        }
        for (Frame.Acknowledgement each : frame.acknowledgements) {
            turn.activity++;
            link.outbox.acknowledge(
                    each.origin(),
                    each.number(),
                    message -> claims.follow(board.claim(message.carrier(), self, link.id, message.number())));
        }
    }

    private void receive(
            Link link, Message message, List<Delivery> deliveries, @Nullable BooleanSupplier errand, Escort escort) {
        Link.Connection connection = requireNonNull(link.connection);
        Stamp carrier = message.carrier();
        if (carrier.origin() == self && !escort.cameHome(carrier)) {
            return;
        }
        turn.changed();
        link.receive(message, connection, turn.nowMs);
        connection.gossip.follow(carrier.origin());
        if (errand != null) {
            // The sender may have lost its record of what this peer still owes it, so its repair waits for all that.
            for (Wave owed : parts.marks().isStable(carrier) ? List.<Wave>of() : debts.relayed()) {
                connection.gossip.follow(owed.carrier().origin());
                debts.tie(message.wave().next(), owed);
            }
            connection.errands.add(() -> errand.getAsBoolean() && taken(link, connection, message, true));
            return;
        }
        for (Delivery delivery : deliveries) {
            delivery.derivations().removeIf(next -> customs.declines(link.id, delivery.row(), next));
            delivery.ends().forEach(escort::arrived);
        }
        // Nobody has waited for a laptop that was away, so what comes of its work is a transaction of its own.
        boolean isDetached = link.isLaptop
                && !finishing.isGathering()
                && carrier.origin() != link.id
                && !link.outbox.awaits(new Wave(carrier, message.depth() - 1));
        Stamp under = isDetached ? escort.drawRepair() : carrier;
        Exchange.Result result = exchange.receive(under, link.id, message.inventory(), deliveries);
        if (isDetached) {
            visibility.add(under, result.arrivals(), List.of());
            dispatch.commit(under, result);
        } else {
            // A recovery ends by showing all rows, so those of a supply need no list.
            boolean isSupply = finishing.isGathering() && carrier.equals(Stamp.sealedRepair(link.id));
            dispatch.spread(carrier, message.depth() + 1, isSupply ? withoutArrivals(result) : result);
        }
        for (Stamp need : finishing.isGathering() ? message.needs() : List.<Stamp>of()) {
            visibility.add(need, result.arrivals(), List.of());
        }
        // A recovering peer has yet to show again what its lost disk had, and none of that may wait for a repair.
        if (carrier.isRepair() && !escort.isRecovering()) {
            result.arrivals().forEach(row -> listUnderItsTransactions(row, under));
        }
        taken(link, connection, message, !isDetached);
    }

    private static Exchange.Result withoutArrivals(Exchange.Result result) {
        return new Exchange.Result(
                result.outgoing(), result.reliances(), List.of(), result.earlier(), result.unfinished());
    }

    /** A new rule may be the live route that excuses the stuck part of a transaction, and the repair may be after that. */
    private void listUnderItsTransactions(RowId row, Stamp repair) {
        for (Stamp need : parts.rows().get(row).neededWith(repair)) {
            if (!need.isRepair() && !visibility.hasShown(need)) {
                visibility.add(need, List.of(row), List.of(repair));
            }
        }
    }

    private boolean taken(Link link, Link.Connection connection, Message message, boolean awaitsWave) {
        link.take(message);
        Runnable acknowledge = () -> {
            connection.owed--;
            connection.acknowledgements.add(
                    new Frame.Acknowledgement(message.carrier().origin(), message.number()));
        };
        if (awaitsWave && !parts.marks().isStable(message.carrier())) {
            debts.whenPaid(message.wave().next(), () -> finishing.finish(message.carrier(), acknowledge));
        } else {
            acknowledge.run();
        }
        claims.follow(board.claim(message.carrier(), link.id, self, message.number()));
        return true;
    }
}
