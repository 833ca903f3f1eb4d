package org.crosswalk.lab.third;

import java.util.*;
import org.crosswalk.meaning.*;
import org.crosswalk.meaning.Rule.Output;
import org.crosswalk.network.Network;
import org.crosswalk.replay.Change;
import org.crosswalk.store.Decoder;
import org.crosswalk.value.Value;

/**
 * Layer 1 alone: transactions one at a time, in synchronous rounds, with every match found anew by brute force. It has no timelines,
 * indexes, tallies, messages or store. It shares {@link State}, {@link Rule} and {@link Difference} with the engine, so it judges the machinery
 * and not the meaning.
 */
final class Sequential {
    private record Item(int peer, Rel rel, List<Value> key) {}

    private record Match(Rule rule, List<Item> items, List<Value> bound) {}

    private record Counted(int sender, Item item, Claim claim) {}

    private record Input(Item item, int sender, long source, int kind, Claim body, int count) {}

    private static final int TRACE_FROM = Integer.getInteger("traceFrom", Integer.MAX_VALUE);

    /** The first claims after that round, to see what does not rest. */
    final List<String> trace = new ArrayList<>();
    /** The latest round in which anything has happened. */
    int lastRound;
    private final Plan[] plans;
    private final Map<Item, State> states = new HashMap<>();
    private final Map<Rel, Map<List<Value>, Claim>> images = new HashMap<>();
    private final Map<List<Object>, Map<Match, List<Output>>> given = new HashMap<>();
    private final Map<Counted, long[]> counts = new HashMap<>();
    private final TreeMap<Long, List<Input>> inputs = new TreeMap<>();

    Sequential(Network network, byte[] key) {
        plans = network.peers().keySet().stream().map(name -> new Plan(network, name, key)).toArray(Plan[]::new);
    }

    private Map<List<Value>, Claim> of(Rel rel) {
        return images.computeIfAbsent(rel, _ -> new HashMap<>());
    }

    Map<List<Object>, Claim> images(int peer) {
        Map<List<Object>, Claim> all = new HashMap<>();
        plans[peer].rels.forEach(rel -> of(rel).forEach((key, image) -> all.put(List.of(rel.index, key), image)));
        return all;
    }

    void run(long stamp, byte[] logged) {
        Decoder in = new Decoder(logged);
        in.number();
        int origin = Tau.origin(stamp);
        for (Change own : in.list(() -> Change.read(in, stamp))) {
            send(stamp, new Input(item(origin, plans[origin].rels.get(own.head), own.key, own.body), origin, State.OWN, own.kind, own.body, 1));
        }
        Set<List<Object>> due = new HashSet<>();
        for (long tau = stamp; !inputs.isEmpty() || !due.isEmpty(); tau++) {
            if ((lastRound = Math.max(lastRound, Tau.round(tau))) >= Tau.LAST_ROUND) {
                throw new ArithmeticException("the meaning does not come to rest");
            }
            for (Input input : events(Objects.requireNonNullElse(inputs.remove(tau), List.of()))) {
                Item item = input.item;
                State state = states.getOrDefault(item, State.empty(item.rel)).next(item.rel, tau, input.source, input.kind, input.body);
                states.put(item, state);
                if (Tau.round(tau) >= TRACE_FROM && item.rel.sort == Rel.Sort.ENTRIES && input.kind != State.END && trace.size() < 14) {
                    trace.add("%d p%d.%s(%d) %d %s".formatted(Tau.round(tau), item.peer, item.rel.register.table.name(), item.rel.register.number, input.kind, input.body));
                }
                of(item.rel).compute(item.key, (_, _) -> state.image(item.rel));
                Arrays.stream(Stage.values()).filter(stage -> !item.rel.triggers(stage).isEmpty()).forEach(stage -> due.add(List.of(item.peer, stage)));
            }
            for (List<Object> each : List.copyOf(due)) {
                if (((Stage) each.getLast()).lookAt(tau) == tau && due.remove(each)) {
                    fire((Integer) each.getFirst(), (Stage) each.getLast(), tau + 1);
                }
            }
        }
    }

    private static Item item(int peer, Rel rel, Value[] key, Claim claim) {
        return new Item(peer, rel, List.of(rel.keyOf(key, claim)));
    }

    private void send(long tau, Input input) {
        inputs.computeIfAbsent(tau, _ -> new ArrayList<>()).add(input);
    }

    /** A counted claim is an event only when its count leaves or reaches 0. */
    private List<Input> events(List<Input> arrived) {
        List<Input> events = new ArrayList<>(arrived.stream().filter(input -> input.kind != Difference.COUNT).toList());
        Map<Counted, Integer> sums = new HashMap<>();
        arrived.stream().filter(input -> input.kind == Difference.COUNT)
                .forEach(input -> sums.merge(new Counted(input.sender, input.item, input.body), input.count, Integer::sum));
        sums.forEach((counted, more) -> {
            long[] sourceAndCount = counts.computeIfAbsent(counted, _ -> new long[] {-1L - counts.size(), 0});
            if (sourceAndCount[1] > 0 != (sourceAndCount[1] += more) > 0) {
                events.add(new Input(counted.item, 0, sourceAndCount[0], more > 0 ? State.START : State.END, more > 0 ? counted.claim : Claim.NOTHING, 1));
            }
        });
        events.sort((a, b) -> State.order(a.kind, a.body, b.kind, b.body));
        return events;
    }

    private void fire(int peer, Stage stage, long arrival) {
        Map<Match, List<Output>> now = new HashMap<>();
        for (Rel rel : plans[peer].rels) {
            rel.triggers(stage).stream().filter(trigger -> trigger.steps()[0].atom() == 0).map(Shape.Trigger::shape).forEach(shape ->
                    match(peer, shape, 0, shape.constants.toArray(Value[]::new), new Claim[shape.rels.length], new Value[shape.rels.length][], now));
        }
        Map<Match, List<Output>> before = Objects.requireNonNullElse(given.put(List.of(peer, stage), now), Map.of());
        Set<Match> matches = new HashSet<>(before.keySet());
        matches.addAll(now.keySet());
        for (Match match : matches) {
            Rule rule = match.rule;
            long dead = states.get(match.items.get(rule.anchor)).dead();
            Difference.between(before.getOrDefault(match, List.of()), now.getOrDefault(match, List.of()), arrival, dead, (to, tau, kind, body, count) -> {
                Item item = item(rule.target, to.landing() != null ? to.landing() : plans[rule.target].landing(rule.head), to.key(), body);
                send(tau, new Input(item, peer, peer + 1L << 32 | to.source() & 0xffffffffL, kind, body, count));
            });
        }
    }

    private void match(int peer, Shape shape, int atom, Value[] bound, Claim[] rows, Value[][] keys, Map<Match, List<Output>> out) {
        if (atom == rows.length) {
            List<Item> items = new ArrayList<>();
            Arrays.stream(shape.rels).forEach(rel -> items.add(new Item(peer, rel, List.of(keys[items.size()]))));
            shape.rules(keys).forEach(rule -> rule.give(rows, out.computeIfAbsent(new Match(rule, items, List.of(bound)), _ -> new ArrayList<>())));
            return;
        }
        Rel rel = shape.rels[atom];
        for (List<Value> key : shape.optional[atom] ? Set.of(List.of(bound[shape.joins[atom][rel.width]])) : of(rel).keySet()) {
            keys[atom] = key.toArray(Value[]::new);
            rows[atom] = of(rel).get(key);
            boolean fits = shape.admits(atom, keys[atom]);
            Value[] more = bound.clone();
            for (int c = 0; c < shape.joins[atom].length && fits; c++) {
                int variable = shape.joins[atom][c];
                if (variable >= 0) {
                    Value value = rel.value(keys[atom], rows[atom], c);
                    fits = !(value instanceof Value.Null) && (more[variable] == null || more[variable].equals(value));
                    more[variable] = value;
                }
            }
            if (fits) {
                match(peer, shape, atom + 1, more, rows, keys, out);
            }
        }
    }
}
