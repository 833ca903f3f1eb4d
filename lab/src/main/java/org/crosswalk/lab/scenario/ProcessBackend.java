package org.crosswalk.lab.scenario;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.lab.process.Fleet;
import org.crosswalk.lab.process.Follower;
import org.crosswalk.lab.process.Machine;
import org.crosswalk.lab.process.Patience;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Plays a scenario on real peer processes, through their HTTP API. A power cut is only a kill here. */
final class ProcessBackend implements Backend, Follower.Listener {
    private static final int STILL_MS = 100;

    /** A peer that waits for a time-out looks idle, so a check that fails is made again for this long. */
    private static final long GRACE_NANOS = 20_000_000_000L;

    private final History history;
    private final Map<String, Tables> streamed = new ConcurrentHashMap<>();
    private final Fleet fleet;
    private boolean settled;

    ProcessBackend(Map<String, String> files, History history) throws IOException {
        this.history = history;
        this.fleet = new Fleet(files, this);
    }

    Network network() {
        return fleet.network();
    }

    @Override
    public void startedOver(String peer, Tables tables) {
        streamed.put(peer, tables);
        history.startedOver(peer, tables);
    }

    @Override
    public void stepped(String peer, Step step) {
        Tables tables = streamed(peer);
        synchronized (tables) {
            tables.apply(step.changes());
        }
        history.stepped(peer, step, tables);
    }

    @Override
    public void befall(List<String> peers, Event event) throws IOException {
        settled = false;
        for (String peer : peers) {
            Machine machine = fleet.machine(peer);
            switch (event) {
                case START -> machine.launch();
                case KILL, CUT_POWER -> machine.kill();
                case FREEZE, THAW -> machine.setFrozen(event == Event.FREEZE);
                case WIPE -> machine.wipe();
                case BACK_UP -> machine.backUp();
                case RESTORE -> machine.restore();
                case GO_OFFLINE, GO_ONLINE -> machine.api().setOffline(event == Event.GO_OFFLINE);
            }
        }
        peers.stream().map(fleet::machine).filter(Machine::shouldAnswer).forEach(Machine::awaitAnswer);
    }

    @Override
    public void setCut(String from, String to, boolean cut) {
        settled = false;
        fleet.setCut(from, to, cut);
    }

    @Override
    public Outcome commit(String peer, @Nullable String id, List<Edit> edits) throws IOException {
        settled = false;
        return fleet.machine(peer).api().commit(id, edits);
    }

    @Override
    public void pause(int mostMs) {
        Patience.sleep(ThreadLocalRandom.current().nextInt(mostMs + 1));
    }

    @Override
    public void onceSettled(Phrases.Deed check) throws IOException {
        long deadline = System.nanoTime() + GRACE_NANOS;
        while (true) {
            if (!settled) {
                Patience.await("the network settles", this::standsStill);
            }
            try {
                check.run();
                settled = true;
                return;
            } catch (AssertionError e) {
                settled = false;
                if (System.nanoTime() > deadline) {
                    throw e;
                }
            }
        }
    }

    @Override
    public Tables read(String peer) throws IOException {
        Tables tables = fleet.machine(peer).api().read();
        history.judge(tables);
        return tables;
    }

    @Override
    public List<List<Value>> query(String peer, String sql) throws IOException {
        return fleet.machine(peer).api().query(sql);
    }

    @Override
    public List<Hold> held(String peer) throws IOException {
        return fleet.machine(peer).api().held(HOLDS_IN_A_PAGE);
    }

    @Override
    public Status status(String peer) throws IOException {
        return fleet.machine(peer).api().status();
    }

    @Override
    public String why(String peer, Table table, List<Value> key) throws IOException {
        return fleet.machine(peer).api().why(table, key).toString();
    }

    @Override
    public boolean hasSeen(String peer, String text) throws IOException {
        return fleet.machine(peer).stores(text);
    }

    @Override
    public void close() throws IOException {
        fleet.close();
    }

    private Tables streamed(String peer) {
        return Objects.requireNonNull(streamed.get(peer));
    }

    /** While nothing moves, it also holds each peer's stream against a query. */
    private boolean standsStill() throws IOException {
        Map<String, Status> before = fleet.statuses();
        if (!fleet.atRest(before)) {
            return false;
        }
        Patience.sleep(STILL_MS);
        for (Status status : before.values()) {
            Follower follower = fleet.machine(status.peer()).follower();
            if (!status.state().equals("ready")) {
                requireNoAnswer(status);
            } else if (!(follower.hasCaughtUp() && streamAgrees(status, follower))) {
                return false;
            }
        }
        return before.equals(fleet.statuses());
    }

    private void requireNoAnswer(Status recovering) throws IOException {
        try {
            read(recovering.peer());
        } catch (ApiException e) {
            StateExpectations.require(503, e.status(), "a query at " + recovering.peer());
            return;
        }
        StateExpectations.require("ready", status(recovering.peer()).state(), "a peer that answers queries");
    }

    private boolean streamAgrees(Status before, Follower follower) throws IOException {
        Tables read = read(before.peer());
        Tables tables = streamed(before.peer());
        synchronized (tables) {
            boolean unmoved = follower.hasCaughtUp() && before.equals(status(before.peer()));
            if (unmoved) {
                tables.requireSameAs(read);
            }
            return unmoved;
        }
    }
}
