package org.crosswalk.completion;

import com.google.common.collect.Sets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;

/** Puts together what is due on a link. */
final class Framer {
    private final Exchange.Parts parts;
    private final Exchange exchange;
    private final Map<Integer, Link> links;
    private final Launcher launcher;
    private final Visibility visibility;
    private final Function<Stamp, List<RowId>> shownRows;
    private final Finishing finishing;
    private final Turn turn;
    private final int self;

    Framer(
            Exchange.Parts parts,
            Exchange exchange,
            Map<Integer, Link> links,
            Launcher launcher,
            Visibility visibility,
            Function<Stamp, List<RowId>> shownRows,
            Finishing finishing,
            Turn turn) {
        this.parts = parts;
        this.exchange = exchange;
        this.links = links;
        this.launcher = launcher;
        this.visibility = visibility;
        this.shownRows = shownRows;
        this.finishing = finishing;
        this.turn = turn;
        self = parts.policy().self();
    }

    Frame frame(Link link, Link.Connection connection, boolean sends, Escort escort) {
        Frame frame = new Frame();
        if (sends) {
            link.outbox.send(turn.nowMs, next -> frame.messages.add(asItLeaves(link, next)));
            link.translator = link.outbox.hasUnsent() ? link.translator : null;
        }
        long lastOwn = 0;
        for (Message message : frame.messages) {
            connection.gossip.await(message.carrier());
            connection.gossip.follow(message.carrier().origin());
            message.needs().forEach(connection.gossip::await);
            if (!message.carrier().isRepair()) {
                escort.accompany(link.name, message.carrier());
            }
            if (message.carrier().origin() == self) {
                lastOwn = Math.max(lastOwn, message.carrier().clock());
            }
        }
        if (!link.isLaptop) {
            launcher.bequeath(link, connection, lastOwn, links, frame);
        }
        connection.feed.addNews(frame);
        connection.gossip.addInterests(frame);
        if (link.isLaptop && sends) {
            frame.marks.addAll(link.earlierMarks.takeUpTo(link.outbox.sentUpTo()));
        }
        if (link.mayHearBoard()) {
            connection.gossip.addNews(frame);
        }
        frame.acknowledgements.addAll(connection.acknowledgements);
        connection.acknowledgements.clear();
        frame.taken = connection.taken;
        frame.backlog = link.outbox.size() + launcher.queued();
        frame.hasUnsent = link.outbox.hasUnsent();
        connection.untoldBytes = 0;
        connection.toldAtMs = turn.nowMs;
        return frame;
    }

    private Message asItLeaves(Link link, Message next) {
        if (link.isSuperseded(next)) {
            return Message.of(next.carrier(), next.depth(), next.inventory(), List.of(), parts.marks())
                    .numbered(next.number());
        }
        return link.isOutdated(next) ? translate(link, next) : next;
    }

    private Message translate(Link link, Message old) {
        if (link.translator == null) {
            link.translator = exchange.inventory()
                    .translator(
                            link.id,
                            stamp -> Sets.union(
                                    new LinkedHashSet<>(shownRows.apply(stamp)), visibility.hiddenRows(stamp)));
        }
        // The rows as they are now may have more than was stable then.
        link.earlierMarks.dropAll();
        List<Delivery> deliveries = link.translator.translate(old.carrier(), old.deliveries());
        Message next = Message.of(old.carrier(), old.depth(), old.inventory(), deliveries, parts.marks());
        // It is made of the rows as they are now, in which a repair may have replaced what the transaction brought.
        next.needs().stream().filter(Stamp::isRepair).forEach(repair -> finishing.order(old.carrier(), repair));
        return next.numbered(old.number());
    }
}
