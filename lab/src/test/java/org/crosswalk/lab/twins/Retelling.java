package org.crosswalk.lab.twins;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.api.Step;

/**
 * Plays a story again, with a part of the network away during the deeds of its last author. A peer that has shown the first so many deeds
 * must have the rows that it had after those when nothing failed. At rest, each deed shows or is listed before a later one shows, and each
 * wait names a peer that is out of reach.
 */
final class Retelling implements Observer {
    enum Fault {
        OFFLINE("east", "east"),
        WIPED("east", "east"),
        FIRST_LEG("north", "east"),
        SECOND_LEG("east", "south"),
        DIRECT_LINE("north", "south");

        final String one;
        final String other;

        Fault(String one, String other) {
            this.one = one;
            this.other = other;
        }
    }

    /** A backlog then comes one message at a time, as a long one does. */
    private static final Timing TRICKLE = new Timing(16, 4, 40, 500, 8_000, new Limits(64, 1, 256));

    private final Story story;
    private final SplittableRandom random;
    private final Fault fault;
    private final Cluster cluster;
    private final List<String> transactions = new ArrayList<>();
    private final SetMultimap<String, Integer> shown = HashMultimap.create();

    /** By peer: after how many deeds it has been seen with the right rows. What comes back to the author may take until then. */
    private final SetMultimap<String, Integer> wasRight = HashMultimap.create();

    private final List<String> findings = new ArrayList<>();
    private String phase = "before the fault";

    /** How many more times the laptop leaves just as a frame arrives. */
    private int departures;

    Retelling(Story story, Fault fault, long seed) {
        this.story = story;
        random = new SplittableRandom(seed).split();
        this.fault = fault;
        cluster = new Cluster(story.network(), seed, random.nextBoolean() ? TRICKLE : Timing.brisk(random), this);
    }

    /** Returns all that was wrong. */
    List<String> play() {
        cluster.startAll();
        for (Deed deed : story.deeds().subList(0, Story.PAST)) {
            commit(deed);
            cluster.runUntilQuiet();
        }
        phase = "during the fault";
        departures = random.nextInt(8);
        setFault(true);
        for (Deed deed : story.deeds().subList(Story.PAST, story.deeds().size())) {
            commit(deed);
            cluster.runFor(random.nextInt(3_000));
        }
        rest(List.of(fault.one, fault.other));
        phase = "after the fault";
        departures = random.nextInt(8);
        if (fault != Fault.WIPED && random.nextBoolean()) {
            healWithoutTheAuthor();
        } else {
            setFault(false);
        }
        rest(List.of());
        phase = "at the end";
        cluster.hosts()
                .forEach(host ->
                        compare(host.name(), host.tables(), story.deeds().size()));
        return findings;
    }

    /** Meanwhile another peer is restarted, or is away for a while. */
    private void healWithoutTheAuthor() {
        Host author = cluster.host(story.author());
        List<Host> others =
                cluster.hosts().stream().filter(host -> host != author).toList();
        Host other = others.get(random.nextInt(others.size()));
        departures = 0;
        author.setOffline(true);
        setFault(false);
        cluster.runFor(200 + random.nextInt(3_000));
        other.kill();
        cluster.runFor(random.nextInt(8_000));
        other.start();
        rest(List.of(author.name()));
        author.setOffline(false);
    }

    private void setFault(boolean stands) {
        Host east = cluster.host("east");
        if (fault == Fault.OFFLINE) {
            east.setOffline(stands);
        } else if (fault != Fault.WIPED) {
            cluster.setCut(fault.one, fault.other, stands);
            cluster.setCut(fault.other, fault.one, stands);
        } else if (stands) {
            east.wipe();
        } else {
            east.start();
        }
    }

    private void commit(Deed deed) {
        if (transactions.size() < deed.number()) {
            return;
        }
        Outcome outcome =
                cluster.commit(deed.author(), null, deed.edits(story.network().peer(deed.author()), transactions));
        if (outcome instanceof Outcome.Committed done) {
            transactions.add(done.transaction());
        } else {
            found("REFUSED", deed + " gets " + outcome);
        }
    }

    private void rest(List<String> outOfReach) {
        cluster.runUntilQuiet();
        for (Host host : cluster.hosts().stream().filter(Host::isUp).toList()) {
            List<Hold> holds = host.engine().held(null, Integer.MAX_VALUE);
            for (Hold hold : holds) {
                if (hold.reason().equals("waiting_for_peer")
                        && host.engine().status().links().stream().anyMatch(Status.Link::connected)
                        && outOfReach.stream().noneMatch(hold.message()::contains)) {
                    found(
                            "STRANDED",
                            host.name() + " says of " + transactions.indexOf(hold.transaction()) + ": "
                                    + hold.message());
                }
            }
            requireOrder(host.name(), holds.stream().map(Hold::transaction).toList());
        }
    }

    private void requireOrder(String peer, List<String> listed) {
        Set<Integer> seen = shown.get(peer);
        int last = seen.stream().reduce(0, Math::max);
        for (int number = Story.PAST; number < last; number++) {
            if (!seen.contains(number) && !listed.contains(transactions.get(number)) && !isCancelled(number)) {
                found("OVERTAKEN", peer + " neither shows nor lists " + number);
            }
        }
    }

    /** A deed and its undo may show together, and then leave no trace. */
    private boolean isCancelled(int number) {
        return story.deeds().get(number).isUndo() || story.deeds().stream().anyMatch(deed -> deed.undone() == number);
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        if (to.equals("laptop") && departures > 0 && random.nextInt(3) == 0) {
            departures--;
            int delayMs = random.nextInt(30);
            cluster.after(delayMs, () -> cluster.host(to).setOffline(true));
            cluster.after(
                    delayMs + 1 + random.nextInt(5_000), () -> cluster.host(to).setOffline(false));
        }
    }

    @Override
    public void recovered(String peer, Tables tables) {
        judge(peer, tables);
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        judge(peer, tables);
    }

    private void judge(String peer, Tables tables) {
        Set<Integer> seen = shown.get(peer);
        for (Deed deed : story.deeds()) {
            if (deed.isUndo()
                    ? seen.contains(deed.undone()) && !tables.rows("marker").containsKey(Deed.key(deed.undone()))
                    : tables.rows("marker").containsKey(Deed.key(deed.number()))) {
                seen.add(deed.number());
            }
        }
        if (seen.size() > Story.PAST && IntStream.range(0, seen.size()).allMatch(seen::contains)) {
            compare(peer, tables, seen.size());
        }
    }

    private void compare(String peer, Tables tables, int deeds) {
        List<String> expected = story.states().get(deeds).get(peer);
        if (Story.rows(tables).equals(expected)) {
            wasRight.put(peer, deeds);
        } else if (wasRight.containsEntry(peer, deeds) || !peer.equals(story.author()) || phase.equals("at the end")) {
            found(
                    wasRight.containsEntry(peer, deeds) ? "BACK" : "HALF",
                    "after %d deeds %s shows %s, not %s".formatted(deeds, peer, Story.rows(tables), expected));
        }
    }

    private void found(String kind, String what) {
        findings.add("%s, %s, %s: %s".formatted(kind, fault, phase, what));
    }
}
