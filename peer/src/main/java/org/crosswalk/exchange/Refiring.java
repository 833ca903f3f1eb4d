package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.plan.Inlets;
import org.crosswalk.plan.Join;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Gives some tables, of neighbours or of this peer, all that the rules now give them, with its history. One walk brings the
 * exports up to date and lists the rows. Those are then fired a few at a time, the oldest first.
 */
public final class Refiring {
    private record Route(Rule rule, String peer, Matcher matcher, int atom, Join join) {}

    private final Exchange.Parts parts;
    private final Refit refit;
    private final Set<String> peers;
    private final Set<String> neighbours;
    private final Agenda agenda;
    /** By the table of the row that the head row stands for. */
    private final SetMultimap<Integer, Route> routes = LinkedHashMultimap.create();
    /** By the rule's id. */
    private final Map<Integer, Route> exported = new HashMap<>();
    /** A row of any of these may open a guard. */
    private final Set<Integer> read = new HashSet<>();

    private @Nullable RowId last;
    private boolean isListed;

    /** {@code tables} has the ids of each peer's, with {@link Inlets#ALIASES}. */
    Refiring(Refit refit, SetMultimap<String, Integer> tables) {
        parts = refit.parts;
        this.refit = refit;
        peers = Set.copyOf(tables.keySet());
        neighbours = new HashSet<>(peers);
        neighbours.remove(refit.self);
        agenda = new Agenda(parts.batch(), false);
        Set<Integer> refired = new HashSet<>(refit.stops.mappings());
        for (Rule rule : refit.plan.rules()) {
            Relation target = rule.target();
            String peer = target == null ? refit.self : target.peer();
            if (tables.containsEntry(peer, target == null ? Inlets.ALIASES : target.id())) {
                int atom = rule.cells().getFirst().carrier().atom();
                Matcher matcher = new Matcher(rule, parts.rows(), refit.indexes);
                Route route = new Route(rule, peer, matcher, atom, Join.from(rule, atom));
                routes.put(rule.body().atoms().get(atom).relation().id(), route);
                rule.body().atoms().forEach(each -> read.add(each.relation().id()));
                if (rule.group() != null) {
                    exported.put(rule.id(), route);
                }
            } else {
                refired.remove(rule.mapping());
            }
        }
        // Those that are still stopped will be noted again.
        refired.forEach(refit.stops::remove);
    }

    /** What the next few rows give, which may be nothing, or null at the end. */
    public Exchange.@Nullable Result next(Stamp repair) {
        Mail mail = new Mail();
        if (!isListed) {
            list(mail);
            return refit.run(repair, mail);
        }
        List<RowId> ids = agenda.take();
        Derivation round = new Derivation(parts.seals(), Gate.of(repair, List.of()), Time.FIRST);
        for (RowId id : ids) {
            fire(parts.rows().get(id), round, mail);
            refit.scouts.resend(id, neighbours, mail);
        }
        return ids.isEmpty() ? null : refit.run(repair, mail);
    }

    /** The exports come last in the walk, when all tables have made their offers. What they pass is sent when their turn comes. */
    private void list(Mail mail) {
        List<RowId> ids = RowWalk.after(last, parts.rows(), parts.batch());
        Gate gate = Gate.of(Stamp.sealedRepair(parts.policy().self()), List.of());
        for (RowId id : ids) {
            if (id.kind() != ids.getFirst().kind()) {
                // The offers may have made exports that come before this one.
                break;
            }
            last = id;
            if (isWanted(id)) {
                parts.rows().thaw(id);
                Derivation round = new Derivation(parts.seals(), gate, Time.FIRST);
                offer(parts.rows().get(id), gate, round);
                refit.exports.settle(gate, round, new Mail());
                parts.rows().get(id).passes.stream()
                        .map(pass -> pass.born.stamp())
                        .min(Comparator.naturalOrder())
                        .ifPresent(made -> agenda.add(made, id));
            }
        }
        isListed = ids.isEmpty();
        for (Delivery scout : isListed ? refit.scouts.renamed() : List.<Delivery>of()) {
            neighbours.forEach(neighbour -> mail.to(neighbour, scout.row()));
        }
    }

    private boolean isWanted(RowId id) {
        return switch (id.kind()) {
            case TABLE -> read.contains(id.owner());
            case EXPORT -> exported.containsKey(id.owner());
            case STAGED -> peers.contains(refit.self);
            case ALIAS -> !neighbours.isEmpty();
            case SCOUT -> false;
        };
    }

    private void offer(Row row, Gate gate, Derivation round) {
        if (row.id.kind() == RowId.Kind.EXPORT) {
            refresh(requireNonNull(exported.get(row.id.owner())), row, gate, round);
        } else if (row.id.kind() == RowId.Kind.TABLE) {
            routes.get(row.id.owner()).stream()
                    .filter(route -> route.rule().group() != null)
                    .forEach(route -> fire(route, row, round, (_, slots) -> refit.exports.offer(route.rule(), slots)));
        }
    }

    /** Takes out of an export what its rule no longer gives. */
    private void refresh(Route route, Row export, Gate gate, Derivation round) {
        Rule rule = route.rule();
        Value[] slots = slots(route, export);
        Delivery offer = refit.exports.offer(rule, slots);
        route.matcher()
                .within(
                        slots,
                        Join.within(rule, requireNonNull(rule.group())),
                        round,
                        firing(route, round, (_, _) -> offer));
        List<Advert> stale = export.everLiving().stream()
                .filter(kept -> offer.adverts().stream().noneMatch(kept::repeats))
                .toList();
        if (!stale.isEmpty()) {
            offer.news()
                    .addAll(parts.rows()
                            .change(export.id)
                            .takeBack(stale, Time.FIRST, refit.picker.draw(), gate, gate)
                            .news());
        }
    }

    private void fire(Row row, Derivation round, Mail mail) {
        switch (row.id.kind()) {
            case TABLE ->
                routes.get(row.id.owner()).stream()
                        .filter(route -> route.rule().group() == null)
                        .forEach(route -> fire(route, row, round, (head, _) -> mail.to(route.peer(), head)));
            case EXPORT -> {
                Route route = exported.get(row.id.owner());
                if (route != null) {
                    forward(route, row, round, mail);
                }
            }
            case STAGED -> {
                row.passes.forEach(pass -> pass.isNew = pass.isStirred = true);
                new Unifier(refit.unifying, parts.catalogue().relation(row.id.owner()), row, round, mail).resolve();
                row.endRound();
            }
            case ALIAS ->
                row.toldTo.stream()
                        .map(parts.catalogue()::peer)
                        .filter(neighbours::contains)
                        .forEach(neighbour -> refit.aliases.tell(row, neighbour, true, round, mail));
            case SCOUT -> {}
        }
    }

    private void fire(Route route, Row row, Derivation round, Firing.Post post) {
        route.matcher().from(row, route.atom(), route.join(), round, firing(route, round, post));
    }

    private void forward(Route route, Row export, Derivation round, Mail mail) {
        RowId head = refit.conclusions.key(route.rule(), slots(route, export)).row();
        for (Pass pass : export.passes) {
            round.forward(export, pass, true, () -> mail.to(route.peer(), Mail.address(head, pass.entry())));
        }
    }

    private Firing firing(Route route, Derivation round, Firing.Post post) {
        return new Firing(route.rule(), route.matcher(), refit.conclusions, round, Firing.AFRESH, post);
    }

    private static Value[] slots(Route route, Row export) {
        return route.matcher().slots(requireNonNull(route.rule().group()), export.id.key());
    }
}
