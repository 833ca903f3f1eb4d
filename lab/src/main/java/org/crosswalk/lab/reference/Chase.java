package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.Collection;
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
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;

/** Runs transactions one at a time, each in phases, over the rows of all peers. */
final class Chase {
    /** One peer has sent another an entry that names this placeholder. */
    record Told(String from, String to, Value placeholder) {}

    private final Catalogue catalogue;
    private final Names names;
    private final Map<String, Site> sites = new TreeMap<>();
    private final List<Told> told;
    private final Set<Told> sent = new LinkedHashSet<>();
    private final List<Transaction> logged = new ArrayList<>();
    private long triesLeft;

    Chase(Catalogue catalogue, Names names, Map<String, Plan> plans, List<Told> told, long mostTries) {
        triesLeft = mostTries;
        this.catalogue = catalogue;
        this.names = names;
        this.told = told;
        plans.forEach((peer, plan) -> sites.put(peer, new Site(catalogue, peer, plan)));
    }

    Collection<Site> sites() {
        return sites.values();
    }

    Set<Told> sent() {
        return sent;
    }

    void run(Transaction transaction) {
        logged.add(transaction);
        Site origin = site(transaction.stamp());
        for (Transaction.Write write : transaction.writes()) {
            write.entries().stream()
                    .filter(Entry::isMarker)
                    .forEach(marker -> origin.rowFor(write.row(), marker).logMarker(marker));
        }
        do {
            rows().forEach(Row::beginPhase);
            deriveFromNothing();
        } while (rows().stream().anyMatch(Row::changed));

        Set<Fact> direct = new Unification(origin, names, this::countTry).inTables(transaction);
        rows().forEach(row -> row.endTransaction(transaction.stamp(), direct));
    }

    /** The least fixpoint. What passes depends only on the phase before, so the order of these steps does not matter. */
    private void deriveFromNothing() {
        for (Transaction transaction : logged) {
            for (Transaction.Write write : transaction.writes()) {
                write.entries().forEach(entry -> site(transaction.stamp()).send(write.row(), entry));
            }
        }
        long before;
        do {
            before = arrivals();
            for (Site site : sites.values()) {
                site.plan().rules().forEach(rule -> fire(site, rule));
                new Unification(site, names, this::countTry).step();
            }
            told.forEach(this::tell);
        } while (arrivals() > before);
    }

    private void fire(Site site, Rule rule) {
        Relation target = rule.target();
        for (Match match : Match.all(site, rule, this::countTry)) {
            Firing firing = new Firing(catalogue, names, rule, match);
            if (target == null) {
                firing.offer().ifPresent(site::arrive);
            } else {
                firing.head(target).ifPresent(made -> export(site, rule, match, made));
            }
        }
    }

    private void export(Site site, Rule rule, Match match, Fact made) {
        List<Integer> group = rule.group();
        if (group != null) {
            Row export = site.row(new RowId(RowId.Kind.EXPORT, rule.id(), match.valuesOf(group)));
            export.arrive(made.entry());
            if (!export.carriers().contains(made.entry())) {
                return;
            }
        }
        String receiver = catalogue.relation(made.row().owner()).peer();
        site(receiver).send(made.row(), made.entry());
        noteSent(site.name(), receiver, made);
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

    private void countTry() {
        if (--triesLeft < 0) {
            throw new TooLargeException();
        }
    }

    private long arrivals() {
        return rows().stream().mapToLong(Row::arrivals).sum();
    }

    private List<Row> rows() {
        return sites.values().stream().flatMap(site -> site.rows().stream()).toList();
    }

    private Site site(Stamp stamp) {
        return site(catalogue.peer(stamp.origin()));
    }

    private Site site(String peer) {
        return Objects.requireNonNull(sites.get(peer));
    }
}
