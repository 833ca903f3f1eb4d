package org.crosswalk.lab.chase;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** Well-known shapes at any size. All facts are inserted at once. Then some are deleted, and inserted again. */
final class LargeCase {
    private static final String SOURCE = Relation.SOURCE;
    private static final String HERE = "target1";
    private static final long X = -1;
    private static final long Y = -2;
    private static final long Z = -3;
    private static final long W = -4;
    private static final int CLASSES = 30;
    private static final int PROPERTIES = 12;

    private final Shape shape;
    private final int size;
    /** With two targets, each lap of a closure goes through both. */
    private final String there;

    private final List<Tgd> tgds = new ArrayList<>();
    private final Set<Atom> facts = new LinkedHashSet<>();

    private LargeCase(Shape shape, int size) {
        this.shape = shape;
        this.size = size;
        there = "target" + shape.targets;
    }

    /** Takes a name and a size, as in {@code path:300}. */
    static ChaseCase named(String nameAndSize, Shape shape, long seed) {
        String name = nameAndSize.replaceFirst(":[1-9][0-9]{0,8}$", "");
        if (name.equals(nameAndSize)) {
            throw new IllegalArgumentException("a large case needs a size, as in path:300, not " + nameAndSize);
        }
        LargeCase large = new LargeCase(shape, Integer.parseInt(nameAndSize.substring(name.length() + 1)));
        switch (name) {
            case "ontology" -> large.ontology(new Random(seed));
            case "keys" -> large.keys();
            case "chain" -> large.chain();
            case "path", "ring", "doubling", "clique" -> large.closure(name);
            default -> throw new IllegalArgumentException("there is no large case " + name);
        }
        List<Atom> all = List.copyOf(large.facts);
        List<Atom> some = all.subList(all.size() / 2, all.size() / 2 + 1 + all.size() / 1000);
        return new ChaseCase(large.tgds, List.of(all, some, some), false, 0);
    }

    /** Exams invent rooms and buildings, which keys make equal. */
    private void keys() {
        Relation taughtIn = new Relation(HERE, "taught_in", 2, 1, shape.hasUniques);
        Relation partOf = new Relation(HERE, "part_of", 2, 1, shape.hasUniques);
        tgds.add(new Tgd(
                List.of(Atom.of(SOURCE, "exam", X, Y)),
                List.of(
                        Atom.of(HERE, "sat_in", X, Z),
                        new Atom(taughtIn, List.of(Y, Z)),
                        new Atom(partOf, List.of(Z, W)))));
        tgds.add(Tgd.of(Atom.of(SOURCE, "known", X, Y), new Atom(taughtIn, List.of(X, Y))));
        for (int i = 0; i < size; i++) {
            facts.add(
                    i / 10 == size / 20 ? Atom.of(SOURCE, "known", i % 10, i % 3) : Atom.of(SOURCE, "exam", i, i % 20));
        }
    }

    /** Each hop invents a value. */
    private void chain() {
        for (int i = 0; i < size; i++) {
            String from = i % 2 == 1 ? HERE : there;
            String to = i % 2 == 1 ? there : HERE;
            tgds.add(Tgd.of(Atom.of(i == 0 ? SOURCE : from, "t" + i, X, Y), Atom.of(to, "t" + (i + 1), Y, Z)));
        }
        IntStream.range(0, 20).forEach(i -> facts.add(Atom.of(SOURCE, "t0", i, i)));
    }

    private void closure(String name) {
        String step = name.equals("path") || name.equals("ring") ? "edge" : "path";
        tgds.add(Tgd.of(Atom.of(SOURCE, "edge", X, Y), Atom.of(HERE, "edge", X, Y)));
        tgds.add(Tgd.of(Atom.of(HERE, "edge", X, Y), Atom.of(HERE, "path", X, Y)));
        tgds.add(Tgd.of(Atom.of(HERE, step, X, Y), Atom.of(HERE, "path", Y, Z), Atom.of(there, "path", X, Z)));
        if (shape.targets > 1) {
            tgds.add(Tgd.of(Atom.of(there, "path", X, Y), Atom.of(HERE, "path", X, Y)));
        }
        if (name.equals("clique")) {
            tgds.add(Tgd.of(Atom.of(HERE, "path", X, Y), Atom.of(there, "path", Y, X)));
        }
        for (int i = 0; i < size; i++) {
            facts.add(Atom.of(SOURCE, "edge", i, name.equals("ring") ? (i + 1) % size : i + 1));
        }
    }

    /** Subclasses, inverses, transitivity, domains and restrictions. Individuals come in groups of 8. */
    private void ontology(Random random) {
        IntStream.range(0, CLASSES).forEach(c -> tgds.add(Tgd.of(Atom.of(SOURCE, "c" + c, X), member(c, X))));
        IntStream.range(0, PROPERTIES).forEach(p -> tgds.add(Tgd.of(Atom.of(SOURCE, "p" + p, X, Y), pair(p, X, Y))));
        IntStream.range(0, PROPERTIES).forEach(p -> tgds.add(Tgd.of(pair(p, X, Y), pair(p ^ 1, Y, X))));
        IntStream.of(0, 2).forEach(p -> tgds.add(Tgd.of(pair(p, X, Y), pair(p, Y, Z), pair(p, X, Z))));
        IntStream.range(0, CLASSES).forEach(c -> tgds.add(Tgd.of(member(c, X), member(c == 0 ? 1 : c / 2, X))));
        LongFunction<Atom> isA = term -> member(random.nextInt(CLASSES), term);
        for (int r = 0; r < 56; r++) {
            Atom property = pair(random.nextInt(PROPERTIES), X, Y);
            if (r < 4) {
                tgds.add(Tgd.of(property, pair(random.nextInt(PROPERTIES), X, Y)));
            } else if (r < 16) {
                tgds.add(Tgd.of(property, isA.apply(X)));
            } else if (r < 26) {
                tgds.add(Tgd.of(isA.apply(X), isA.apply(X), isA.apply(X)));
            } else {
                tgds.add(Tgd.of(isA.apply(X), property, isA.apply(Y), isA.apply(X)));
            }
        }
        while (facts.size() < size) {
            long one = random.nextInt(Math.max(1, size / 4));
            facts.add(
                    random.nextInt(3) == 0
                            ? Atom.of(SOURCE, "c" + random.nextInt(CLASSES), one)
                            : Atom.of(SOURCE, "p" + random.nextInt(PROPERTIES), one, one ^ random.nextInt(8)));
        }
    }

    private static Atom member(int ofClass, long term) {
        return Atom.of(HERE, "c" + ofClass, term);
    }

    private static Atom pair(int property, long from, long to) {
        return Atom.of(HERE, "p" + property, from, to);
    }
}
