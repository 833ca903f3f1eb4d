package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.store.Encoder;

/** Turns what exchange has made into messages in the outboxes, and publishes what that work has relied on. */
final class Dispatch {
    private final Exchange.Parts parts;
    private final Exchange exchange;
    private final Limits limits;
    private final Map<Integer, Link> links;
    private final Board board;
    private final Visibility visibility;
    private final Finishing finishing;
    private final Turn turn;
    private final int self;
    private final FanOuts fanOuts;
    private final Slicing slicing;
    final Launcher launcher;

    /** A laptop may not, since nobody waits for it. */
    private final boolean mayClaimItself;

    Escort.Watcher watcher = (_, _, _) -> {};

    Dispatch(
            Exchange.Parts parts,
            Exchange exchange,
            Limits limits,
            Map<Integer, Link> links,
            Board board,
            Visibility visibility,
            Finishing finishing,
            Debts debts,
            Turn turn) {
        this.parts = parts;
        this.exchange = exchange;
        this.limits = limits;
        this.links = links;
        this.board = board;
        this.visibility = visibility;
        this.finishing = finishing;
        this.turn = turn;
        self = parts.policy().self();
        Catalogue catalogue = parts.catalogue();
        mayClaimItself = catalogue.network().peer(catalogue.peer(self)).link() != null;
        slicing = new Slicing(catalogue, limits.rowsPerMessage());
        fanOuts = new FanOuts(parts.batch(), exchange, debts);
        launcher = new Launcher(parts.batch(), self, debts, limits.unsealedRows(), this::post, fanOuts);
        links.values()
                .forEach(link -> link.outbox
                        .unclaimed(self)
                        .filter(message -> message.depth() == 1)
                        .forEach(message -> launcher.resume(message, link.id)));
    }

    void commit(Stamp transaction, Exchange.Result result) {
        publish(transaction, result);
        result.unfinished().forEach(rest -> fanOuts.add(new Wave(transaction, 1), rest));
        launcher.commit(transaction, letters(transaction, 1, result.outgoing()), isConnected(), turn.nowMs);
    }

    void spread(Stamp carrier, int depth, Exchange.Result result) {
        publish(carrier, result);
        result.unfinished().forEach(rest -> fanOuts.add(new Wave(carrier, depth), rest));
        visibility.add(carrier, result.arrivals(), result.earlier());
        if (mayClaimItself
                && !finishing.isGathering()
                && carrier.origin() != self
                && visibility.rowsAhead(carrier) >= limits.largeRows()) {
            board.add(Claim.whileAdmitting(carrier, self), null);
        }
        for (Launcher.Letter letter : letters(carrier, depth, withoutQueued(carrier, result.outgoing()))) {
            post(letter);
        }
    }

    long post(Link link, Stamp repair, Encoder errand) {
        return post(new Launcher.Letter(
                link.id, new Message(repair, 0, 1, link.inventory(), List.of(), true, errand.toBytes())));
    }

    /** Makes a slice of a fan-out, seals what has ended, and launches what there is room for. */
    void work() {
        fanOuts.advance(this::maySend, this::sendSlice);
        board.seal(launcher.seal(turn.nowMs), null);
        if (launchAtMs() <= turn.nowMs) {
            launcher.launchQueued(turn.nowMs);
            turn.changed();
        }
    }

    long dueAtMs() {
        return fanOuts.hasAny(this::maySend) ? 0 : launchAtMs();
    }

    boolean isConnected() {
        return links.values().stream().anyMatch(link -> link.connection != null);
    }

    private void publish(Stamp carrier, Exchange.Result result) {
        turn.changed();
        if (!result.reliances().isEmpty()) {
            new Reliances(board, parts, exchange.sightings()).publish(carrier, result.reliances());
        }
    }

    /**
     * What needs an own transaction that has yet to be launched goes with that, since no reader can have it sooner. Else each echo of a
     * backlog would take all its row's future along, and the neighbours would have the ends of that long before the replacements.
     */
    private Map<Integer, List<Delivery>> withoutQueued(Stamp carrier, Map<Integer, List<Delivery>> outgoing) {
        if (launcher.queued() == 0 || carrier.isRepair()) {
            return outgoing;
        }
        Map<Stamp, Map<Integer, List<Delivery>>> byCarrier = new TreeMap<>();
        outgoing.forEach((neighbour, deliveries) -> deliveries.forEach(delivery -> delivery.split(
                        needs -> needs.stream()
                                .filter(launcher::isQueued)
                                .max(Stamp::compareTo)
                                .orElse(carrier),
                        carrier)
                .forEach((under, part) -> byCarrier
                        .computeIfAbsent(under, _ -> new LinkedHashMap<>())
                        .computeIfAbsent(neighbour, _ -> new ArrayList<>())
                        .add(part))));
        Map<Integer, List<Delivery>> now = Objects.requireNonNullElse(byCarrier.remove(carrier), Map.of());
        byCarrier.forEach((queued, later) -> launcher.enclose(queued, letters(queued, 1, later)));
        return now;
    }

    private List<Launcher.Letter> letters(Stamp carrier, int depth, Map<Integer, List<Delivery>> outgoing) {
        List<Launcher.Letter> letters = new ArrayList<>(outgoing.size());
        for (Map.Entry<Integer, List<Delivery>> each : outgoing.entrySet()) {
            Link link = links.get(each.getKey());
            watcher.accept(each.getKey(), carrier, each.getValue());
            for (List<Delivery> some :
                    link == null ? List.<List<Delivery>>of() : slicing.cut(each.getValue(), carrier.isRepair())) {
                letters.add(new Launcher.Letter(
                        each.getKey(),
                        Message.of(carrier, depth, requireNonNull(link).inventory(), some, parts.marks())));
            }
        }
        return letters;
    }

    private long post(Launcher.Letter letter) {
        long number = parts.batch().count(Completion.LAST_NUMBER, 1);
        Link link = links.get(letter.neighbour());
        if (link != null) {
            link.outbox.add(letter.message().numbered(number), turn.nowMs);
        }
        turn.changed();
        return number;
    }

    private boolean maySend(Wave wave) {
        return wave.depth() > 1 || launcher.isLaunched(wave.carrier());
    }

    private void sendSlice(Wave wave, Exchange.Result slice) {
        if (wave.depth() == 1) {
            publish(wave.carrier(), slice);
            launcher.add(wave.carrier(), letters(wave.carrier(), 1, slice.outgoing()), turn.nowMs);
        } else {
            spread(wave.carrier(), wave.depth(), slice);
        }
    }

    private long launchAtMs() {
        long dueMs = launcher.dueAtMs(turn.nowMs);
        return dueMs == Long.MAX_VALUE || isConnected() || links.isEmpty() ? dueMs : Long.MAX_VALUE;
    }
}
