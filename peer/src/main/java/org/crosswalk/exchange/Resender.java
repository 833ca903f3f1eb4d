package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.plan.Join;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Derives again all that the rules have ever given some neighbours, with its history. What they have already is no news. */
public final class Resender {
    /** {@code last} is the row to go on after, or null if there are no more. */
    public record Chunk(
            Map<String, List<Delivery>> outgoing, @Nullable RowId last) {}

    private record Route(Rule rule, String neighbour, Matcher matcher, Join join) {}

    private static final int DELIVERIES_AT_A_TIME = 1_000;

    private final Exchange.Parts parts;
    private final Conclusions conclusions;
    private final Aliases aliases;
    private final Scouts scouts;
    /** By the table of the rule's first atom. */
    private final Map<Integer, List<Route>> direct = new HashMap<>();
    /** By the rule's id. */
    private final Map<Integer, Route> exported = new HashMap<>();

    Resender(
            Exchange.Parts parts,
            List<Rule> rules,
            Indexes indexes,
            Conclusions conclusions,
            Aliases aliases,
            Scouts scouts) {
        this.parts = parts;
        this.conclusions = conclusions;
        this.aliases = aliases;
        this.scouts = scouts;
        for (Rule rule : rules) {
            Relation read = rule.body().atoms().getFirst().relation();
            Relation target = rule.target();
            if (target != null && !target.peer().equals(read.peer())) {
                Route route =
                        new Route(rule, target.peer(), new Matcher(rule, parts.rows(), indexes), Join.from(rule, 0));
                if (rule.group() == null) {
                    direct.computeIfAbsent(read.id(), _ -> new ArrayList<>()).add(route);
                } else {
                    exported.put(rule.id(), route);
                }
            }
        }
    }

    /** What the next few rows give, behind the gate of a repair. */
    public Chunk after(@Nullable RowId last, Set<String> neighbours, Stamp repair) {
        Derivation round = new Derivation(parts.seals(), Gate.of(repair, List.of()), Time.FIRST);
        Map<String, List<Delivery>> outgoing = new LinkedHashMap<>();
        if (last == null) {
            neighbours.forEach(neighbour -> outgoing.put(neighbour, scouts.renamed()));
        }
        RowId reached = null;
        int deliveries = 0;
        for (RowId id : RowWalk.after(last, parts.rows(), parts.batch())) {
            Mail mail = new Mail();
            derive(id, neighbours, round, mail);
            scouts.resend(id, neighbours, mail);
            for (String neighbour : mail.peers()) {
                List<Delivery> more = aliases.dispatch(neighbour, round, mail);
                outgoing.computeIfAbsent(neighbour, _ -> new ArrayList<>()).addAll(more);
                deliveries += more.size();
            }
            reached = id;
            if (deliveries >= DELIVERIES_AT_A_TIME) {
                break;
            }
        }
        return new Chunk(outgoing, reached);
    }

    private void derive(RowId id, Set<String> neighbours, Derivation round, Mail mail) {
        switch (id.kind()) {
            case TABLE ->
                direct.getOrDefault(id.owner(), List.of()).stream()
                        .filter(route -> neighbours.contains(route.neighbour()))
                        .forEach(route -> fire(route, parts.rows().get(id), round, mail));
            case EXPORT -> {
                Route route = exported.get(id.owner());
                if (route != null && neighbours.contains(route.neighbour())) {
                    forward(route, parts.rows().get(id), round, mail);
                }
            }
            case ALIAS -> {
                Row alias = parts.rows().get(id);
                alias.toldTo.stream()
                        .map(parts.catalogue()::peer)
                        .filter(neighbours::contains)
                        .forEach(neighbour -> aliases.tell(alias, neighbour, true, round, mail));
            }
            case STAGED, SCOUT -> {}
        }
    }

    private void fire(Route route, Row row, Derivation round, Mail mail) {
        Firing.Post post = (head, _) -> mail.to(route.neighbour(), head);
        Firing firing = new Firing(route.rule(), route.matcher(), conclusions, round, Firing.AFRESH, post);
        route.matcher().from(row, 0, route.join(), round, firing);
    }

    private void forward(Route route, Row export, Derivation round, Mail mail) {
        Value[] slots = route.matcher().slots(requireNonNull(route.rule().group()), export.id.key());
        RowId head = conclusions.key(route.rule(), slots).row();
        for (Pass pass : export.passes) {
            round.forward(export, pass, true, () -> mail.to(route.neighbour(), Mail.address(head, pass.entry())));
        }
    }
}
