package org.crosswalk.lab.third;

import java.util.*;
import org.crosswalk.meaning.*;
import org.crosswalk.network.Network;
import org.crosswalk.replay.Change;
import org.crosswalk.store.Decoder;
import org.crosswalk.value.Value;

/**
 * Layer 1 alone: transactions one at a time, in synchronous rounds, with every match found anew by brute force. It has no timelines,
 * indexes, tallies, messages or store. It shares {@link State} and {@link Rule} with the engine, so it judges the machinery and not the meaning.
 */
final class Sequential {
    private record Item(int peer, Rel rel, List<Value> key) {}

    private record Source(int peer, int rule, Object match) {}

    private record Given(Item item, Claim claim, Item anchor) {}

    private record Input(Item item, long source, int kind, Claim body) {}

    private final Plan[] plans;
    private final List<Map<Rel, Map<List<Value>, State>>> states = new ArrayList<>();
    private final List<Map<Source, Given>> given = new ArrayList<>();
    private final Map<Source, Long> numbers = new HashMap<>();

    Sequential(Network network, byte[] key) {
        plans = network.peers().keySet().stream().map(name -> new Plan(network, name, key)).toArray(Plan[]::new);
        for (Plan _ : plans) {
            states.add(new HashMap<>());
            given.add(Map.of());
        }
    }

    private Map<List<Value>, State> of(int peer, Rel rel) {
        return states.get(peer).computeIfAbsent(rel, _ -> new HashMap<>());
    }

    Map<List<Object>, Claim> images(int peer) {
        Map<List<Object>, Claim> images = new HashMap<>();
        states.get(peer).forEach((rel, rows) -> rows.forEach((key, state) ->
                images.compute(List.of(rel.index, key), (_, _) -> state.image(rel, key.toArray(Value[]::new)))));
        return images;
    }

    void run(long stamp, byte[] logged) {
        Decoder in = new Decoder(logged);
        in.number();
        int origin = Tau.origin(stamp);
        List<Input> inputs = new ArrayList<>();
        in.list(() -> Change.read(in, stamp))
                .forEach(own -> inputs.add(new Input(new Item(origin, plans[origin].rels.get(own.head), List.of(own.key)), State.OWN, own.kind, own.body)));
        for (int round = 0; !inputs.isEmpty(); round++) {
            if (round >= Tau.LAST_ROUND) {
                throw new ArithmeticException("the meaning does not come to rest");
            }
            inputs.sort(Comparator.comparingInt(Input::kind));
            Set<Integer> peers = new HashSet<>();
            for (Input input : inputs) {
                peers.add(input.item.peer);
                of(input.item.peer, input.item.rel).compute(input.item.key,
                        (_, state) -> (state == null ? State.EMPTY : state).next(input.item.rel, input.source, input.kind, input.body));
            }
            inputs.clear();
            peers.forEach(peer -> fire(peer, inputs));
        }
    }

    private void fire(int peer, List<Input> inputs) {
        Map<Source, Given> now = new HashMap<>();
        Map<List<Object>, Claim> images = images(peer);
        for (Rel rel : plans[peer].rels) {
            for (List<Shape.Trigger> triggers : List.of(rel.localTriggers, rel.remoteTriggers)) {
                triggers.stream().filter(trigger -> trigger.steps()[0].atom() == 0).map(Shape.Trigger::shape).forEach(shape ->
                        match(peer, shape, 0, shape.constants.toArray(Value[]::new), new Claim[shape.rels.length], new Value[shape.rels.length][], images, now));
            }
        }
        Map<Source, Given> before = given.set(peer, now);
        before.forEach((source, was) -> {
            if (now.get(source) == null || !now.get(source).item.equals(was.item)) {
                boolean isDeleted = was.anchor != null && !images.containsKey(List.of(was.anchor.rel.index, was.anchor.key)) && was.claim.exists()
                        && of(peer, was.anchor.rel).get(was.anchor.key).dead() == was.claim.root();
                inputs.add(new Input(was.item, number(source), State.END, was.claim.ended(isDeleted)));
            }
        });
        now.forEach((source, is) -> {
            Given was = before.get(source) != null && before.get(source).item.equals(is.item) ? before.get(source) : null;
            if (was == null || !was.claim.equals(is.claim)) {
                Claim change = was == null ? null : was.claim.changeTo(is.claim);
                inputs.add(new Input(is.item, number(source), change == null ? State.START : State.CHANGE, change == null ? is.claim : change));
            }
        });
    }

    private long number(Source source) {
        return numbers.computeIfAbsent(source, _ -> numbers.size() + 1L);
    }

    private void match(int peer, Shape shape, int atom, Value[] bound, Claim[] rows, Value[][] keys, Map<List<Object>, Claim> images, Map<Source, Given> out) {
        if (atom == rows.length) {
            for (Rule rule : shape.rules(keys)) {
                if (rule.give(rows, keys) instanceof Rule.Output(Value[] key, Claim claim)) {
                    Item item = new Item(rule.target, rule.landing != null ? rule.landing : plans[rule.target].landing(rule.head), List.of(key));
                    Source source = rule.gathered ? new Source(peer, 0, List.of(item, claim))
                            : new Source(peer, rule.salt, List.of(rule, Arrays.stream(keys).map(List::of).toList()));
                    out.put(source, new Given(item, claim, rule.gathered || rule.anchor < 0 ? null : new Item(peer, shape.rels[rule.anchor], List.of(keys[rule.anchor]))));
                }
            }
            return;
        }
        Rel rel = shape.rels[atom];
        for (List<Value> key : shape.optional[atom] ? Set.of(Arrays.stream(rel.key).mapToObj(c -> bound[shape.joins[atom][c]]).toList()) : of(peer, rel).keySet()) {
            keys[atom] = key.toArray(Value[]::new);
            Claim row = rows[atom] = images.get(List.of(rel.index, key));
            boolean fits = (row != null || shape.optional[atom]) && shape.admits(atom, keys[atom]);
            Value[] more = bound.clone();
            for (int c = 0; c < rel.width && fits; c++) {
                int variable = shape.joins[atom][c];
                if (variable >= 0) {
                    Value value = rel.keyPlace[c] >= 0 ? key.get(rel.keyPlace[c]) : shape.optional[atom] ? Shape.lookedUp(rel, keys[atom], row)
                            : row.cells()[c] == null ? Value.NULL : row.cells()[c].value();
                    fits = !(value instanceof Value.Null) && (more[variable] == null || more[variable].equals(value));
                    more[variable] = value;
                }
            }
            if (fits) {
                match(peer, shape, atom + 1, more, rows, keys, images, out);
            }
        }
    }
}
