package org.crosswalk.lab.reference;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.log.Transaction;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;

/** Runs transactions one at a time, each in phases, over the rows of all peers. */
final class Chase {
    /** What all chases of one network share. {@code onTry} throws when the work has become too much. */
    record Setting(Catalogue catalogue, Names names, Map<String, Plan> plans, Firings firings, Runnable onTry) {}

    /** One peer has sent another an entry that names this placeholder. */
    private record Told(String from, String to, Value placeholder) {}

    private final Setting setting;
    private final Map<String, Site> sites = new TreeMap<>();
    /** What had been sent before this phase, and what has been by now. */
    private final Set<Told> told = new LinkedHashSet<>();

    private final Set<Told> sent = new LinkedHashSet<>();
    private final List<Transaction> logged = new ArrayList<>();
    private final Map<Transaction, Chase> sequels = new HashMap<>();

    Chase(Setting setting) {
        this.setting = setting;
        setting.plans().forEach((peer, plan) -> sites.put(peer, new Site(setting.catalogue(), peer, plan)));
    }

    private Chase(Chase earlier) {
        setting = earlier.setting;
        earlier.sites.forEach((peer, site) -> sites.put(peer, new Site(site)));
        sent.addAll(earlier.sent);
        logged.addAll(earlier.logged);
    }

    Collection<Site> sites() {
        return sites.values();
    }

    /** The chase after one more transaction. This one stays as it is, so histories share their common start. */
    Chase then(Transaction transaction) {
        return sequels.computeIfAbsent(transaction, _ -> {
            Chase next = new Chase(this);
            next.run(transaction);
            return next;
        });
    }

    private void run(Transaction transaction) {
        logged.add(transaction);
        Site origin = site(transaction.stamp());
        for (Transaction.Write write : transaction.writes()) {
            write.entries().stream()
                    .filter(Entry::isMarker)
                    .forEach(marker -> origin.rowFor(write.row(), marker).logMarker(marker));
        }
        for (int round = 0; runPhase(round, true); round++) {
            boolean goesOn;
            do {
                goesOn = runPhase(round, false);
            } while (goesOn);
        }
        Set<Fact> direct = new Unification(origin, setting.names(), setting.onTry()).inTables(transaction);
        rows().forEach(row -> row.endTransaction(transaction.stamp(), direct));
    }

    /** Returns whether anything has changed. */
    private boolean runPhase(int round, boolean beginsRound) {
        sites.values().forEach(site -> site.beginPhase(round, beginsRound));
        told.addAll(sent);
        deriveFromNothing();
        return !told.equals(sent) || rows().stream().anyMatch(Row::changed);
    }

    /** The least fixpoint. What passes depends only on the phase before, so the order of these steps does not matter. */
    private void deriveFromNothing() {
        for (Transaction transaction : logged) {
            for (Transaction.Write write : transaction.writes()) {
                write.entries().forEach(entry -> site(transaction.stamp()).send(write.row(), entry));
            }
        }
        Set<List<Firings.Made>> delivered = Sets.newIdentityHashSet();
        long before;
        do {
            before = arrivals();
            for (Site site : sites.values()) {
                for (Rule rule : site.plan().rules()) {
                    List<Firings.Made> made = setting.firings().of(site, rule, setting.onTry());
                    if (delivered.add(made)) {
                        made.forEach(each -> deliver(site, each));
                    }
                }
                new Unification(site, setting.names(), setting.onTry()).step();
            }
            told.forEach(this::tell);
        } while (arrivals() > before);
    }

    private void deliver(Site site, Firings.Made made) {
        Fact fact = made.fact();
        if (fact.row().kind() == RowId.Kind.ALIAS) {
            site.arrive(fact);
            return;
        }
        if (made.export() != null) {
            Row export = site.row(made.export());
            export.arrive(fact.entry());
            if (!export.carriers().contains(fact.entry())) {
                return;
            }
        }
        String receiver = setting.catalogue().relation(fact.row().owner()).peer();
        site(receiver).send(fact.row(), fact.entry());
        noteSent(site.name(), receiver, fact);
    }

    private void tell(Told about) {
        Site listener = site(about.to());
        Row alias = site(about.from()).alias(about.placeholder());
        for (Entry entry : alias.bindings()) {
            if (!listener.trust().general().distrust().contains(listener.originOf(entry))) {
                Fact copy = new Fact(alias.id(), entry);
                listener.arrive(copy);
                noteSent(about.from(), about.to(), copy);
            }
        }
    }

    private void noteSent(String from, String to, Fact fact) {
        if (!from.equals(to)) {
            fact.bindables().forEach(placeholder -> sent.add(new Told(from, to, placeholder)));
        }
    }

    private long arrivals() {
        return rows().stream().mapToLong(Row::arrivals).sum();
    }

    private List<Row> rows() {
        return sites.values().stream().flatMap(site -> site.rows().stream()).toList();
    }

    private Site site(Stamp stamp) {
        return site(setting.catalogue().peer(stamp.origin()));
    }

    private Site site(String peer) {
        return Objects.requireNonNull(sites.get(peer));
    }
}
