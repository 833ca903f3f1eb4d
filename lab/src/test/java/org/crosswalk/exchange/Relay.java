package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Four exchanges with nothing between them. North and south grade the exams of one course. A relay tests the later grade, and gives
 * far the students who have passed, and the course while it has an exam.
 */
final class Relay {
    /** An origin's grade for a student. Null deletes the exam. */
    record Grading(Stamp stamp, int student, @Nullable Integer grade, Transaction transaction) {}

    /** What far reads. */
    record Reading(Set<Integer> passed, boolean hasCourse) {}

    static final int STUDENTS = 3;

    private static final List<String> PEERS = List.of("north", "south", "relay", "far");
    private static final int GRADE = 2;
    private static final Value COURSE = new Value.Int(1);
    private static final Catalogue CATALOGUE = catalogue();

    /** For each transaction, those without which it does not show. */
    final Map<Stamp, Set<Stamp>> reliances = new HashMap<>();

    private final Map<Integer, Peer> peers = new HashMap<>();

    private record Peer(Exchange exchange, Exchange.Parts parts) {}

    Relay() {
        for (String name : PEERS) {
            Batch batch = new Batch(new MemoryStore());
            Marks marks = new Marks(CATALOGUE.connectedWith(name));
            Rows rows = new Rows(batch, marks);
            Plan plan = Plan.of(CATALOGUE, name);
            Index index = new Index(CATALOGUE, name, plan, batch, rows);
            var parts =
                    new Exchange.Parts(CATALOGUE, batch, rows, index, new Policy(CATALOGUE, name), marks, _ -> false);
            peers.put(
                    Ids.of(name),
                    new Peer(
                            new Exchange(name, parts, plan, new Names(new byte[32]), new byte[32], Integer.MAX_VALUE),
                            parts));
        }
    }

    /** Random inserts, corrections and deletes, in the order of their stamps. */
    static List<Grading> gradings(int count, int students, SplittableRandom random) {
        record Exam(Stamp inserted, Stamp graded) {}
        Map<RowId, Exam> exams = new HashMap<>();
        List<Grading> all = new ArrayList<>();
        for (int i = 1; i <= count; i++) {
            String origin = PEERS.get(random.nextInt(2));
            Stamp stamp = new Stamp(1_000L * i, Ids.of(origin));
            int student = random.nextInt(students);
            RowId row = exam(origin, student);
            Exam before = exams.remove(row);
            Integer grade = before != null && random.nextInt(3) == 0 ? null : random.nextInt(4, 8);
            List<Entry> entries = new ArrayList<>();
            if (before == null) {
                entries.add(Entry.of(Relation.EXISTS, Entry.Kind.VALUE, Entry.TRUE, stamp));
            } else {
                entries.add(Entry.of(GRADE, Entry.Kind.REJECT, Value.NULL, before.graded()));
            }
            if (grade == null) {
                entries.add(Entry.of(Relation.EXISTS, Entry.Kind.REJECT, Value.NULL, before.inserted()));
            } else {
                entries.add(Entry.of(GRADE, Entry.Kind.VALUE, new Value.Int(grade), stamp));
                exams.put(row, new Exam(before == null ? stamp : before.inserted(), stamp));
            }
            all.add(new Grading(
                    stamp, student, grade, new Transaction(stamp, List.of(new Transaction.Write(row, entries)))));
        }
        return all;
    }

    /** An order of arrival that keeps each origin's own, and in which one may be far behind the other. */
    static List<Grading> shuffled(List<Grading> gradings, SplittableRandom random) {
        List<Grading> left = new ArrayList<>(gradings);
        List<Grading> order = new ArrayList<>();
        double northShare = random.nextDouble();
        while (!left.isEmpty()) {
            int origin = Ids.of(random.nextDouble() < northShare ? "north" : "south");
            order.add(left.stream()
                    .filter(each -> each.stamp().origin() == origin)
                    .findFirst()
                    .orElse(left.getFirst()));
            left.remove(order.getLast());
        }
        return order;
    }

    /** What far would read had only these been made. */
    static Reading meaning(List<Grading> gradings) {
        List<Grading> standing = new ArrayList<>();
        for (Grading next : gradings) {
            standing.removeIf(old -> old.student() == next.student()
                    && old.stamp().origin() == next.stamp().origin());
            if (next.grade() != null) {
                standing.add(next);
            }
        }
        Map<Integer, Integer> latest = new HashMap<>();
        standing.forEach(each -> latest.put(each.student(), each.grade()));
        latest.values().removeIf(grade -> grade <= 5);
        return new Reading(latest.keySet(), !standing.isEmpty());
    }

    /** Runs a transaction's whole wave, and returns what its origin has sent. */
    byte[] commit(Grading grading) {
        Stamp stamp = grading.stamp();
        Peer origin = peers.get(stamp.origin());
        Exchange.Result result = origin.exchange().commit(grading.transaction(), stamp);
        byte[] sent = bytes(result.outgoing().get(Ids.of("relay")), origin);
        spread(stamp, stamp.origin(), result);
        return sent;
    }

    /** Hands the relay an origin's message once more, and returns what the relay sends. */
    Map<Integer, List<Delivery>> repeat(Stamp carrier, byte[] message) {
        return receive(carrier, carrier.origin(), Ids.of("relay"), message).outgoing();
    }

    /** Makes a transaction stable and shows it, after which what it has ended may be archived. */
    void stabilise(Grading grading) {
        Stamp stamp = grading.stamp();
        for (String name : PEERS) {
            Exchange.Parts parts = peers.get(Ids.of(name)).parts();
            parts.marks().advance(parts.marks().indexOf(stamp.origin()), stamp.clock());
            Opening opening = new Opening(parts.rows(), parts.policy(), new Opening.Shown() {
                @Override
                public boolean isComplete(Stamp transaction) {
                    return parts.marks().isStable(transaction);
                }

                @Override
                public void await(Stamp transaction, RowId row) {}
            });
            opening.open(name.equals("far") ? pass(grading.student()) : exam(name, grading.student()), stamp);
            if (name.equals("far")) {
                opening.open(course(), stamp);
            }
            parts.rows().save();
            parts.rows().forget();
        }
    }

    Row atRelay(int student) {
        return peers.get(Ids.of("relay")).parts().rows().get(exam("relay", student));
    }

    /** What far has at the end of a transaction, by the items whose needs it shows. */
    Reading read(Predicate<Stamp> shows, Stamp at) {
        Set<Integer> passed = new HashSet<>();
        IntStream.range(0, STUDENTS)
                .filter(student -> isThere(pass(student), shows, at))
                .forEach(passed::add);
        return new Reading(passed, isThere(course(), shows, at));
    }

    private boolean isThere(RowId id, Predicate<Stamp> shows, Stamp at) {
        Rows rows = peers.get(Ids.of("far")).parts().rows();
        Row row = rows.get(id);
        rows.thaw(row);
        return row.derivations.stream()
                .filter(next -> next.isAtHome()
                        && !at.isBefore(next.bornIn())
                        && next.needs().stream().allMatch(shows))
                .anyMatch(next -> at.isBefore(row.endsOf(next)
                        .only(end -> end.needs().stream().allMatch(shows))
                        .death()
                        .stamp()));
    }

    private void spread(Stamp carrier, int peer, Exchange.Result result) {
        Set<Stamp> relied = reliances.computeIfAbsent(carrier, _ -> new HashSet<>());
        result.reliances().forEach(each -> relied.add(each.on()));
        relied.addAll(result.earlier());
        result.outgoing()
                .forEach((next, deliveries) ->
                        spread(carrier, next, receive(carrier, peer, next, bytes(deliveries, peers.get(peer)))));
    }

    private Exchange.Result receive(Stamp carrier, int sender, int receiver, byte[] message) {
        Decoder in = new Decoder(message);
        return peers.get(receiver).exchange().receive(carrier, sender, 0, in.list(new Reader(in)::delivery));
    }

    private static byte[] bytes(List<Delivery> deliveries, Peer sender) {
        Encoder out = new Encoder();
        return out.list(deliveries, new Writer(out, sender.parts().marks())::delivery)
                .toBytes();
    }

    private static RowId exam(String peer, int student) {
        return RowId.of(CATALOGUE.relation(peer, "exam"), List.of(new Value.Int(student), COURSE));
    }

    private static RowId pass(int student) {
        return RowId.of(CATALOGUE.relation("far", "pass"), List.of(new Value.Int(student), COURSE));
    }

    private static RowId course() {
        return RowId.of(CATALOGUE.relation("far", "course"), List.of(COURSE));
    }

    private static Catalogue catalogue() {
        Map<String, String> files = new TreeMap<>();
        for (String peer : PEERS) {
            files.put("peers/" + peer + "/peer.toml", "api = '" + peer + ":7001'\nlink = '" + peer + ":8001'");
            files.put(
                    "peers/" + peer + "/schema.sql",
                    "CREATE TABLE exam (student INT, course INT, grade INT, PRIMARY KEY (student, course));");
        }
        files.put("peers/far/schema.sql", """
                CREATE TABLE course (id INT PRIMARY KEY);
                CREATE TABLE pass (student INT, course INT, PRIMARY KEY (student, course));
                """);
        files.put("mappings/all.map", """
                mapping n: north.exam(student: s, course: c, grade: g) -> relay.exam(student: s, course: c, grade: g).
                mapping s: south.exam(student: s, course: c, grade: g) -> relay.exam(student: s, course: c, grade: g).
                mapping passes: relay.exam(student: s, course: c, grade: g), g > 5 -> far.pass(student: s, course: c).
                mapping courses: relay.exam(course: c) -> far.course(id: c).
                """);
        return new Catalogue(NetworkReader.read(files));
    }
}
