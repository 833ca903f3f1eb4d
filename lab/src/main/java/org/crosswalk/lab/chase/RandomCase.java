package org.crosswalk.lab.chase;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Draws weakly acyclic rules, and up to eight transactions that have a small solution. */
final class RandomCase {
    private static final int TRANSACTIONS = 8;
    private static final int CONSTANTS = 5;
    private static final int MOST_FACTS = 300;
    private static final long FIRST_INVENTED = -20;

    private final Shape shape;
    private final Random random;

    private RandomCase(Shape shape, long seed) {
        this.shape = shape;
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    static ChaseCase drawn(Shape shape, long seed) {
        RandomCase draw = new RandomCase(shape, seed);
        List<List<Relation>> peers = IntStream.rangeClosed(0, shape.targets)
                .mapToObj(draw::relations)
                .toList();
        List<Tgd> tgds = draw.rules(peers);
        return new ChaseCase(tgds, draw.transactions(peers.getFirst(), tgds), seed % 2 == 1, seed);
    }

    /** Peer 0 is the source. */
    private List<Relation> relations(int peer) {
        List<Relation> relations = new ArrayList<>();
        for (int r = peer == 0 ? 3 : 2 + random.nextInt(4 / shape.targets + 1); r > 0; r--) {
            int width = 1 + (1 + random.nextInt(4)) / 2;
            boolean hasEgd = peer > 0 && width > 1 && (shape.hasKeys || shape.hasUniques) && random.nextBoolean();
            int key = hasEgd ? 1 + random.nextInt(width - 1) : width;
            boolean isUnique = hasEgd && shape.hasUniques && (!shape.hasKeys || random.nextBoolean());
            String name = Character.toString('s' + peer) + r;
            relations.add(new Relation(peer == 0 ? Relation.SOURCE : "target" + peer, name, width, key, isUnique));
        }
        return relations;
    }

    private List<Tgd> rules(List<List<Relation>> peers) {
        int fromSource = 2 + random.nextInt(3);
        int wanted = fromSource + 2 + random.nextInt(3 + 2 * shape.targets);
        List<Tgd> tgds = new ArrayList<>();
        while (tgds.size() < wanted) {
            List<Relation> from = peers.get(tgds.size() < fromSource ? 0 : 1 + random.nextInt(shape.targets));
            List<Relation> to = peers.get(1 + random.nextInt(shape.targets));
            List<Long> variables = new ArrayList<>();
            List<Atom> body = body(from, variables);
            tgds.add(new Tgd(body, head(to, variables)));
            if (!Tgd.isWeaklyAcyclic(tgds)) {
                tgds.removeLast();
            }
        }
        return tgds;
    }

    /** Mostly one atom. Each further one joins an earlier one. */
    private List<Atom> body(List<Relation> from, List<Long> variables) {
        List<Atom> body = new ArrayList<>();
        for (int a = 1 + random.nextInt(5) / 2 * random.nextInt(4) / 3 + random.nextInt(4) / 3; a > 0; a--) {
            Relation relation = any(from);
            List<Long> terms = new ArrayList<>();
            for (int c = 0; c < relation.width(); c++) {
                terms.add(term(variables, c == 0));
            }
            Collections.shuffle(terms, random);
            body.add(new Atom(relation, terms));
        }
        return body;
    }

    private long term(List<Long> variables, boolean joins) {
        if (!variables.isEmpty()) {
            int dice = joins ? 1 : random.nextInt(16);
            if (dice < 3) {
                return dice == 0 ? random.nextLong(CONSTANTS) : any(variables);
            }
        }
        variables.add(-1L - variables.size());
        return variables.getLast();
    }

    private List<Atom> head(List<Relation> to, List<Long> variables) {
        List<Long> choices = new ArrayList<>(variables);
        int invented = shape.invents ? random.nextInt(3) : 0;
        LongStream.range(0, invented).forEach(fresh -> choices.add(FIRST_INVENTED - fresh));
        List<Atom> head = new ArrayList<>();
        for (int a = random.nextInt(invented > 0 ? 2 : 6) == 0 ? 2 : 1; a > 0; a--) {
            Relation relation = any(to);
            Collections.shuffle(choices, random);
            List<Long> terms = IntStream.range(0, relation.width())
                    .mapToObj(
                            c -> random.nextInt(25) == 0 ? random.nextLong(CONSTANTS) : choices.get(c % choices.size()))
                    .toList();
            head.add(new Atom(relation, terms));
        }
        return head;
    }

    private List<List<Atom>> transactions(List<Relation> source, List<Tgd> tgds) {
        List<List<Atom>> transactions = new ArrayList<>();
        Set<Atom> facts = Set.of();
        for (int t = 0; t < TRANSACTIONS; t++) {
            List<Atom> there = List.copyOf(facts);
            List<Atom> changed = IntStream.range(0, 1 + random.nextInt(t == 0 ? 12 : 4))
                    .mapToObj(_ -> fact(any(source), there))
                    .distinct()
                    .toList();
            Set<Atom> after = ChaseCase.toggled(facts, changed);
            if (Textbook.chase(after, tgds)
                    .filter(solution -> solution.all().size() < MOST_FACTS)
                    .isPresent()) {
                transactions.add(changed);
                facts = after;
            }
        }
        return transactions;
    }

    private Atom fact(Relation relation, List<Atom> there) {
        return !there.isEmpty() && random.nextInt(5) < 2
                ? any(there)
                : new Atom(
                        relation,
                        random.longs(relation.width(), 0, CONSTANTS).boxed().toList());
    }

    private <T> T any(List<T> some) {
        return some.get(random.nextInt(some.size()));
    }
}
