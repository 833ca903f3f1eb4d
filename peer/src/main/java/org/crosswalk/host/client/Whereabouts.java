package org.crosswalk.host.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.crosswalk.model.network.Network;
import org.jspecify.annotations.Nullable;

/**
 * Where one transaction is, put together from what every peer says. A peer cannot know what it has not heard of, but the
 * peers before it know what they have for it.
 */
public final class Whereabouts {
    public enum State {
        SHOWS,
        /** It is applied, and one of its values has lost. */
        HAS_LOST,
        /** It shows, but its insert has displaced a value of another origin's row with the same key. */
        COLLIDES,
        HOLDS,
        /** A peer that has it passes it on to this one. */
        IS_TO_GET,
        /** It has not heard of it, and it is not known yet what the peers before it will pass on. */
        MAY_GET,
        /** It did not answer, and the transaction is or may be for it. */
        UNREACHABLE,
        /** It did not answer, but nothing of the transaction goes there. */
        UNREACHABLE_UNCONCERNED,
        UNCONCERNED
    }

    /** {@code detail} says what lost or stays, why it is held, who passes it on, or why the peer could not be asked. {@code isUndone} is known only at the origin. */
    public record Place(State state, String detail, boolean isUndone) {
        public Place(State state, String detail) {
            this(state, detail, false);
        }
    }

    /** Either a receipt for each batch of carriers, or the failure to get them. */
    private record Reply(List<JsonNode> receipts, @Nullable IOException failure) {
        /** The one that says most against an arrival. */
        JsonNode receipt() {
            return receipts.stream()
                    .min(Comparator.comparingInt((JsonNode one) ->
                                    WORST_FIRST.indexOf(one.path("state").asText()))
                            .thenComparing(one -> !one.has("loss"))
                            .thenComparing(one -> one.has("removed")))
                    .orElse(MissingNode.getInstance());
        }

        String state() {
            return receipt().path("state").asText();
        }

        boolean hasIt() {
            return Set.of("shown", "lost", "held").contains(state());
        }

        Stream<Map.Entry<String, JsonNode>> recipients() {
            return receipts.stream().flatMap(one -> one.path("passes_with").propertyStream());
        }
    }

    /** What stays with the peer that has entered it, with the fields by which the origin names such peers and one of them says otherwise. */
    private record Kept(String owners, String accepted, String words) {
        Place notedIn(Place place, Reply reply) {
            return (place.state() == State.UNCONCERNED || place.state() == State.SHOWS)
                            && !reply.receipt().has(accepted)
                    ? new Place(place.state(), place.detail().isEmpty() ? words : place.detail() + "; " + words)
                    : place;
        }
    }

    private static final List<Kept> KEPT = List.of(
            new Kept("deletes_rows_of", "accepts_delete", "it keeps the rows from which the deleted ones were made"),
            new Kept("clears_values_of", "accepts_null", "it keeps the values from which the cleared ones were made"));

    /** So many ids fit into one address. */
    private static final int CARRIERS_AT_ONCE = 500;

    private static final List<String> WORST_FIRST = List.of("held", "not_yet", "lost", "shown", "unaffected");

    /** Of a peer that does not know the origin, since nothing of that has come to it yet. */
    private static final Reply UNHEARD =
            new Reply(List.of(JsonNodeFactory.instance.objectNode().put("state", "not_yet")), null);

    private Whereabouts() {}

    /** Throws if there is no such transaction. Its origin may be retired, or a laptop that this definition lacks. */
    public static SortedMap<String, Place> of(Informants peers, Network network, String origin, String transaction)
            throws IOException, InterruptedException {
        SortedMap<String, Reply> replies =
                StatusSurvey.each(network.peers().keySet(), peer -> ask(peers, peer, transaction, Set.of(transaction)));
        if (replies.getOrDefault(origin, UNHEARD).failure() instanceof ApiException refusal
                && refusal.status() == 404) {
            throw refusal;
        }
        if (!replies.containsKey(origin) && replies.values().stream().noneMatch(Reply::hasIt)) {
            throw new IOException(
                    "'" + transaction + "' is not the id of a transaction of this network: it has no peer " + origin
                            + ", and none that answers has anything of it");
        }
        Map<String, Set<String>> carriers = new TreeMap<>();
        Set<String> again = addCarriers(replies, transaction, carriers);
        // Each round goes one hop further. In a busy network new carriers may never stop coming.
        for (int round = 0; round < replies.size() && !again.isEmpty(); round++) {
            replies.putAll(StatusSurvey.each(
                    again, peer -> ask(peers, peer, transaction, requireNonNull(carriers.get(peer)))));
            again = addCarriers(replies, transaction, carriers);
        }
        return of(network, origin, replies);
    }

    /** Returns the peers that are to be asked again, because it has come to them with further transactions. */
    private static Set<String> addCarriers(
            Map<String, Reply> replies, String transaction, Map<String, Set<String>> carriers) {
        Set<String> again = new TreeSet<>();
        replies.values().stream().flatMap(Reply::recipients).forEach(next -> {
            Set<String> known = carriers.computeIfAbsent(next.getKey(), _ -> new TreeSet<>());
            if (known.addAll(next.getValue().valueStream().map(JsonNode::asText).toList())
                    && !known.equals(Set.of(transaction))) {
                again.add(next.getKey());
            }
        });
        return again;
    }

    /** An exam that a later enrolment lets through comes with that. Only its sender knows so, and the receiver must be told. */
    private static Reply ask(Informants peers, String peer, String transaction, Set<String> carriers) {
        try {

            List<JsonNode> receipts = new ArrayList<>();
            for (List<String> some : Iterables.partition(carriers, CARRIERS_AT_ONCE)) {
                receipts.add(peers.receipt(peer, transaction, some));
            }
            return new Reply(receipts, null);
        } catch (IOException e) {
            return e instanceof ApiException refusal
                            && refusal.status() == 400
                            && String.valueOf(e.getMessage()).contains("is not the id")
                    ? UNHEARD
                    : new Reply(List.of(), e);
        }
    }

    private static SortedMap<String, Place> of(Network network, String origin, SortedMap<String, Reply> replies) {
        Map<String, Set<String>> senders = new TreeMap<>(Map.of(origin, new TreeSet<>()));
        replies.forEach((peer, reply) -> reply.recipients()
                .forEach(next -> senders.computeIfAbsent(next.getKey(), _ -> new TreeSet<>())
                        .add(peer)));
        Set<String> open = new HashSet<>();
        replies.forEach((peer, reply) -> {
            boolean isWaiting = reply.receipt().at("/hold/reason").asText().equals("waiting_for_peer");
            if (isWaiting || reply.receipt().has("passing") || (senders.containsKey(peer) && !reply.hasIt())) {
                open.add(peer);
            }
        });
        addDownstream(network, replies, open);
        SortedMap<String, Place> places = new TreeMap<>();
        replies.forEach((peer, reply) -> places.put(peer, place(reply, senders.get(peer), open.contains(peer))));
        for (Kept kept : KEPT) {
            for (JsonNode owner :
                    replies.getOrDefault(origin, UNHEARD).receipt().path(kept.owners)) {
                places.computeIfPresent(
                        owner.asText(), (peer, place) -> kept.notedIn(place, requireNonNull(replies.get(peer))));
            }
        }
        places.computeIfPresent(
                origin,
                (_, place) -> new Place(
                        place.state(),
                        place.detail(),
                        requireNonNull(replies.get(origin)).receipt().has("undone")));
        return places;
    }

    /** Adds the peers that have said nothing final, and that mappings lead to from those where the matter is open. */
    private static void addDownstream(Network network, Map<String, Reply> replies, Set<String> open) {
        for (int known = 0; known < open.size(); ) {
            known = open.size();
            network.mappings().forEach(mapping -> {
                Reply reply = requireNonNull(replies.get(mapping.target()));
                if (open.contains(mapping.source())
                        && (reply.failure() != null || reply.state().equals("not_yet"))) {
                    open.add(mapping.target());
                }
            });
        }
    }

    private static Place place(Reply reply, @Nullable Set<String> senders, boolean isOpen) {
        String from = senders == null || senders.isEmpty() ? "" : "from " + String.join(", ", senders);
        if (reply.failure() != null) {
            String cause = String.valueOf(reply.failure().getMessage());
            return !isOpen
                    ? new Place(State.UNREACHABLE_UNCONCERNED, cause)
                    : new Place(State.UNREACHABLE, from.isEmpty() ? cause : "it goes there " + from + ", but " + cause);
        }
        JsonNode hold = reply.receipt().path("hold");
        String holder = hold.path("transaction").asText();
        String loss = reply.receipt().at("/loss/message").asText();
        return switch (reply.state()) {
            case "shown" ->
                new Place(
                        reply.receipt().has("removed")
                                ? State.UNCONCERNED
                                : loss.isEmpty() ? State.SHOWS : State.COLLIDES,
                        loss);
            case "lost" -> new Place(State.HAS_LOST, loss);
            case "held" ->
                new Place(
                        State.HOLDS,
                        (holder.equals(reply.receipt().path("transaction").asText()) ? "" : "with " + holder + ": ")
                                + hold.path("message").asText() + "; it lifts when "
                                + hold.path("lifts_when").asText());
            case "unaffected" -> senders == null ? new Place(State.UNCONCERNED, "") : new Place(State.IS_TO_GET, from);
            default -> new Place(senders != null ? State.IS_TO_GET : isOpen ? State.MAY_GET : State.UNCONCERNED, from);
        };
    }
}
