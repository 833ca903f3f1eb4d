package org.crosswalk.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Holds;
import org.crosswalk.admission.Tables;
import org.crosswalk.completion.Completion;
import org.crosswalk.completion.Gatekeeper;
import org.crosswalk.completion.Gates;
import org.crosswalk.completion.Limits;
import org.crosswalk.completion.Waiting;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.Rows;
import org.crosswalk.exchange.Seals;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.log.Log;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Plan;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.protocol.Step;
import org.crosswalk.recovery.Recovery;
import org.crosswalk.request.IdMaker;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Store;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** The parts of a peer, opened on its store. They are all opened anew when the peer starts over. */
final class Core {
    final Batch batch;
    final Rows rows;
    final Exchange exchange;
    final Holds holds;
    final Gatekeeper gatekeeper;
    final Completion completion;
    final Tables tables;
    final Admission admission;
    final Log log;
    final Steps steps;
    final Recovery recovery;
    final Foreman foreman;
    final Usher usher;

    private final Bench bench;
    private final IdMaker ids;
    private final Stamp blank;
    private final List<Step> shown = new ArrayList<>();

    Core(Catalogue catalogue, byte[] networkKey, Recovery.Start start, Store store, Limits limits) {
        String self = start.name();
        batch = new Batch(store);
        Plan plan = Plan.of(catalogue, self);
        Exchange.Parts parts = parts(catalogue, self, batch, new Seals(catalogue.connectedWith(self)::contains));
        rows = parts.rows();
        exchange = new Exchange(self, parts, plan, new Names(networkKey), start.nonce());
        holds = new Holds(catalogue, batch);
        gatekeeper = new Gatekeeper(self, parts, exchange.sightings(), new Waiting(batch, holds));
        bench = Bench.of(self, parts, exchange, holds, gatekeeper.gates(), false);
        tables = bench.tables();
        admission = bench.admission();
        foreman = new Foreman(bench, () -> freeze(plan, networkKey), this::mayPutOff, limits.accessesPerTask());
        usher = new Usher(bench, gatekeeper, foreman, this::addStep);
        completion = new Completion(self, parts, exchange.sightings(), this::receive, gatekeeper, limits);
        log = new Log(parts, start.nonce());
        ids = new IdMaker(self, catalogue.network().peers().keySet(), start.peerKey(), start.nonce());
        blank = Unstamped.blank(parts.policy().self(), start.nonce());
        steps = new Steps(batch, catalogue, self, start.nonce());
        recovery = new Recovery(start, new Recovery.Parts(parts, exchange, completion, gatekeeper, log, admission));
        new Readmission(this, parts, self).run(start.nonce());
        // From here on the store is not blank, so the next start does not take it for a lost disk.
        batch.commit();
    }

    /** Answers in this turn or a later one. The clock gives the time of day of the current turn. */
    void commit(@Nullable String id, List<Edit> edits, LongSupplier wallMs, Consumer<Outcome> answer) {
        foreman.submit(
                edits.size(),
                on -> {
                    Prepared prepared =
                            on.prepare(id, edits, ids, on.isBranch() ? blank : log.draw(wallMs.getAsLong()));
                    return on.isBranch() && prepared instanceof Prepared.Commit commit
                            ? Unstamped.of(commit)
                            : prepared;
                },
                prepared -> answer.accept(
                        switch (prepared) {
                            case Prepared.Answer(Outcome outcome) -> outcome;
                            case Prepared.Commit commit -> publish(commit, false);
                            case Unstamped job -> {
                                Prepared.Commit commit = job.stamp(log.draw(wallMs.getAsLong()), batch);
                                admission.forget();
                                yield publish(commit, true);
                            }
                        }));
    }

    List<Value> reserveIds(Table table, int column, int count) {
        return ids.reserve(table, column, count, bench::visible, batch);
    }

    void show(Gates.@Nullable Opening opening) {
        if (opening != null) {
            addStep(bench.show(opening));
        }
    }

    /** The steps since the last call. */
    List<Step> takeSteps() {
        List<Step> taken = List.copyOf(shown);
        shown.clear();
        return taken;
    }

    private Outcome publish(Prepared.Commit commit, boolean wasJob) {
        Outcome outcome = log.append(commit.stamp(), commit.request(), commit.page());
        completion.commit(commit.stamp(), commit.outgoing(), commit.amendments());
        gatekeeper.commit(commit.stamp(), commit.showing().closed());
        addStep(wasJob ? usher.complete(commit.showing(), commit.stamp()) : commit.showing());
        return outcome;
    }

    private void receive(Stamp carrier, List<Delivery> deliveries, Consumer<Exchange.Result> then) {
        foreman.submit(deliveries.size(), on -> on.exchange().receive(carrier, deliveries), then);
    }

    private void addStep(Showing showing) {
        if (!showing.changes().isEmpty()) {
            shown.add(steps.add(showing));
        }
        gatekeeper.changed(showing.rows());
    }

    /** A recovery counts on all that is due being done, and nobody is served meanwhile anyway. */
    private boolean mayPutOff() {
        return !recovery.isRecovering();
    }

    private Function<Batch, Bench> freeze(Plan plan, byte[] networkKey) {
        String self = bench.self();
        Catalogue catalogue = bench.parts().catalogue();
        Seals seals = bench.parts().seals().copy();
        BiFunction<Exchange.Parts, Waiting, Gates> gatesOn = gatekeeper.freeze();
        return branch -> {
            Exchange.Parts parts = parts(catalogue, self, branch, seals);
            Holds listed = new Holds(catalogue, branch);
            Gates gates = gatesOn.apply(parts, new Waiting(branch, listed));
            return Bench.of(
                    self, parts, new Exchange(self, parts, plan, new Names(networkKey), 0), listed, gates, true);
        };
    }

    private static Exchange.Parts parts(Catalogue catalogue, String self, Batch batch, Seals seals) {
        Policy policy = new Policy(catalogue, self);
        return new Exchange.Parts(catalogue, batch, new Rows(batch, seals, policy.self()), policy, seals);
    }
}
