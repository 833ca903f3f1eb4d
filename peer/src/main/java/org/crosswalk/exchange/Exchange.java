package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Spill;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Value;

/**
 * Takes in the deliveries of one transaction, and works in rounds until nothing more follows here: add them to their rows,
 * pick what those pass, and run the rules on what that changed. It never waits for anything.
 */
public final class Exchange {
    /** Something has arrived in a row of a table, and may be shown once its gate opens. */
    public record Arrival(RowId row, Gate gate) {}

    /** {@code crowds} has the gate of each crowd that the carrier has joined. */
    public record Result(
            Set<Arrival> arrivals,
            Map<String, List<Delivery>> outgoing,
            List<Amendment> amendments,
            List<Gate> crowds) {}

    /** The parts of a peer that exchange shares with others. */
    public record Parts(Catalogue catalogue, Batch batch, Rows rows, Policy policy, Seals seals) {}

    private final String self;
    private final Parts parts;
    private final Map<Relation, Set<Integer>> nullable;
    private final Picker picker;
    private final Indexes indexes;
    private final Stops stops;
    private final Exports exports;
    private final Chase chase;
    private final Aliases aliases;
    private final Introductions introductions;
    private final Unifier.Context unifying;
    private final Resender resender;
    private final Embargo embargo;
    private final Inventories inventories;
    private final Refit refit;
    private final Tracer tracer;
    private final long tokenSeries;
    private final Sightings sightings;
    private final Scouts scouts;
    private final Restatements restatements;
    private final Companions companions;

    public Exchange(String self, Parts parts, Plan plan, Names names, long nonce) {
        this.self = self;
        this.parts = parts;
        nullable = plan.nullable();

        indexes = new Indexes(parts.batch());
        stops = new Stops(parts.batch());
        picker = new Picker(parts.policy(), plan.distinctions(), parts.seals(), nonce);
        Conclusions conclusions = new Conclusions(parts.catalogue(), names, parts.policy(), stops);
        exports = new Exports(parts.rows(), picker, parts.seals(), conclusions);
        chase = new Chase(self, plan.rules(), parts.rows(), indexes, conclusions, exports);
        tracer = new Tracer(parts, chase, conclusions);
        aliases = new Aliases(parts.catalogue(), parts.rows(), parts.policy());
        introductions = new Introductions(self, parts);
        unifying = new Unifier.Context(self, parts.batch(), parts.rows(), names, plan.identifiers());
        sightings = new Sightings(parts.batch(), names, Spill.parentPositions(parts.catalogue(), self));
        scouts = new Scouts(self, parts, plan.identifiers(), sightings);
        restatements = new Restatements(self, parts.catalogue(), parts.batch());
        companions = new Companions(parts.catalogue(), restatements::spillOf);
        resender = new Resender(parts, plan.rules(), indexes, conclusions, aliases, scouts);
        embargo = new Embargo(self, parts);
        inventories = new Inventories(parts, embargo);
        refit = new Refit(
                self,
                plan,
                parts,
                picker,
                indexes,
                stops,
                conclusions,
                exports,
                aliases,
                unifying,
                sightings,
                scouts,
                restatements,
                embargo,
                inventories,
                this::run);
        tokenSeries = picker.draw();
    }

    public Tracer tracer() {
        return tracer;
    }

    public Refit refit() {
        return refit;
    }

    public Resender resender() {
        return resender;
    }

    /** Takes the {@link #tokenSeries} of each start of the repair's origin since it started over. */
    public Retraction retraction(Stamp repair, long[] series) {
        return new Retraction(parts, picker, repair, series);
    }

    /** The number after which this start draws its tokens, one by one. */
    public long tokenSeries() {
        return tokenSeries;
    }

    /** Sets so many tokens aside, and returns the number after which they begin. */
    public long reserveTokens(long count) {
        long last = picker.draw();
        picker.drawAfter(last + count);
        return last;
    }

    /** Draws from now on from what another exchange of this peer has reserved. */
    public void drawAfter(long token) {
        picker.drawAfter(token);
    }

    /** Drops all that it has in memory, after a run was broken off or another exchange has written to its batch. */
    public void forget() {
        parts.rows().forget();
        exports.forget();
        picker.takeCrowds();
        sightings.forget();
        stops.load();
    }

    public Sightings sightings() {
        return sightings;
    }

    /** Takes in the entries of an own transaction, by row. */
    public Result commit(Stamp stamp, Map<RowId, List<Entry>> writes) {
        Mail mail = new Mail();
        ToIntFunction<RowId> count = companions.countAmong(writes.keySet());
        List<Amendment> amendments = new ArrayList<>(0);
        int index = 0;
        for (Map.Entry<RowId, List<Entry>> write : writes.entrySet()) {
            Scope scope = restatements.note(write.getKey(), write.getValue());
            long edit = Gate.edit(write.getKey().owner(), index++, scope, count.applyAsInt(write.getKey()));
            Amendment.of(parts.rows().get(write.getKey()), write.getValue(), edit, parts.policy())
                    .ifPresent(amendments::add);
            Gate gate = Gate.of(stamp, List.of(edit));
            for (Entry entry : write.getValue()) {
                Advert advert = new Advert(entry, new Time(stamp, 0), Advert.NO_TOKENS, List.of(), gate);
                mail.to(self, Mail.address(write.getKey(), entry)).adverts().add(advert.by(Advert.Way.LOGGED));
            }
        }
        Result result = run(Gate.of(stamp, List.of()), mail);
        return new Result(result.arrivals(), result.outgoing(), amendments, result.crowds());
    }

    /** Takes in what a neighbour has sent under one transaction. */
    public Result receive(Stamp carrier, List<Delivery> deliveries) {
        Mail mail = new Mail();
        int peer = parts.policy().self();
        for (Delivery delivery : deliveries) {
            if (delivery.row().kind() == RowId.Kind.SCOUT) {
                scouts.hear(delivery.row(), mail);
                continue;
            }
            sightings.noteParents(delivery);
            Delivery own = mail.to(self, delivery.row());
            for (Advert advert : delivery.adverts()) {
                advert.by(Advert.Way.RECEIVED).gate = advert.gate.receivedBy(peer);
                advert.parents = parentsGivenWith(delivery.row(), advert);
            }
            own.adverts().addAll(delivery.adverts());
            delivery.news()
                    .forEach(news -> own.news().add(news.behind(news.gate().receivedBy(peer))));
        }
        return run(Gate.of(carrier, List.of()).receivedBy(peer), mail);
    }

    /** The names of the mappings at which the chase was stopped. */
    public List<String> stopped() {
        return stops.mappings().stream()
                .filter(parts.catalogue()::hasMapping)
                .map(id -> parts.catalogue().mapping(id).name())
                .sorted()
                .toList();
    }

    private Result run(Gate first, Mail mail) {
        Gate carrier = first;
        Set<Arrival> arrivals = new LinkedHashSet<>();
        for (List<Delivery> next = mail.take(self); !next.isEmpty(); next = mail.take(self)) {
            List<Row> changed = new ArrayList<>(next.size());
            Time since = Time.NEVER;
            for (Delivery delivery : next) {
                Row row = parts.rows().get(delivery.row());
                parts.rows().thawFor(row, delivery);
                Reprieves.grant(row, delivery, carrier.carrier(), parts.seals());
                int known = row.adverts.size();
                if (take(row, delivery)) {
                    carrier = picker.pick(row, carrier);
                    note(row, known, arrivals, mail);
                    changed.add(row);
                    since = since.min(row.stir());
                }
            }
            derive(changed, carrier, new Derivation(parts.seals(), carrier, since), mail);
            for (Row row : changed) {
                row.endRound();
                Litter.clear(row, parts.seals());
            }
        }
        Map<String, List<Delivery>> outgoing = new LinkedHashMap<>();
        Derivation afterwards = new Derivation(parts.seals(), carrier, Time.FIRST);
        mail.peers().forEach(neighbour -> outgoing.put(neighbour, aliases.dispatch(neighbour, afterwards, mail)));
        return new Result(arrivals, outgoing, List.of(), picker.takeCrowds());
    }

    /** Adds a delivery to its row. Returns false if it held nothing new, unless {@link Introductions} may have sent it. */
    private boolean take(Row row, Delivery delivery) {
        int known = row.adverts.size();
        for (Advert advert : delivery.adverts()) {
            inventories.tick(row.id, advert);
            if (isNew(row, known, advert) && !(advert.way == Advert.Way.RECEIVED && embargo.drops(row.id, advert))) {
                row.adverts.add(advert);
                addNulls(row, advert);
            }
        }
        refit.defaults().addToReceived(row, known);
        delivery.news().forEach(news -> row.hear(news, row.oldNews, parts.seals()));
        if (row.adverts.size() == known && row.news.size() == row.oldNews && row.id.kind() != RowId.Kind.ALIAS) {
            return false;
        }
        parts.rows().change(row.id);
        return true;
    }

    /** Tells those who follow a table about what has come after the first {@code known} adverts of its row. */
    private void note(Row row, int known, Set<Arrival> arrivals, Mail mail) {
        if (row.id.kind() == RowId.Kind.TABLE) {
            Renewals.mark(row, known);
            keepEchoesUntilSealed(row);
            scouts.follow(relation(row), row, known, mail);
            row.adverts
                    .subList(known, row.adverts.size())
                    .forEach(advert -> arrivals.add(new Arrival(row.id, advert.gate)));
            row.news
                    .subList(row.oldNews, row.news.size())
                    .forEach(news -> arrivals.add(new Arrival(row.id, news.gate())));
            if (!row.passes.isEmpty()) {
                indexes.add(relation(row), row);
            }
        }
    }

    /** A patch or a marker travels without its row, and so without that row's parents. */
    private int parentsGivenWith(RowId row, Advert advert) {
        return row.kind() == RowId.Kind.ALIAS
                        || advert.route.isEmpty()
                        || advert.entry.patch()
                        || advert.entry.isMarker()
                ? 0
                : parts.policy().kinship().givenBy(advert.route.getLast(), row.owner());
    }

    /** An own edit shows at once, but what came back round a cycle must stay until its replacement can be back too. */
    private void keepEchoesUntilSealed(Row row) {
        for (int i = row.oldNews; i < row.news.size(); i++) {
            News news = row.news.get(i);
            Gate returned = news.gate().receivedBy(parts.policy().self());
            if (returned.returned()
                    && !news.gate().returned()
                    && row.passes.stream().anyMatch(pass -> pass.token == news.token())
                    && row.adverts.stream()
                            .anyMatch(advert -> advert.restsOn(news.token()) && advert.way == Advert.Way.RECEIVED)) {
                row.news.set(i, news.behind(returned));
            }
        }
    }

    /** An echo is not kept unless it may change what passes, tells of a placeholder, or shows that the entry was logged here. */
    private boolean isNew(Row row, int known, Advert advert) {
        boolean isTable = row.id.kind() == RowId.Kind.TABLE;
        boolean isEvidence = advert.way == (isTable ? Advert.Way.LOGGED : Advert.Way.RECEIVED);
        for (Pass pass : isEvidence ? List.<Pass>of() : row.passes) {
            if (advert.restsOn(pass.token)
                    && !pass.has(Pass.ANCHORS)
                    && (pass.entry().equals(advert.entry) || (isTable && pass.advert.forestalls(advert.entry)))) {
                return false;
            }
        }
        for (int i = 0; i < known; i++) {
            if (row.adverts.get(i).repeats(advert) && !row.adverts.get(i).cameByFormer(parts.catalogue())) {
                return false;
            }
        }
        return true;
    }

    private void addNulls(Row row, Advert advert) {
        if (row.id.kind() == RowId.Kind.TABLE && advert.isExistence()) {
            for (int column : nullable.getOrDefault(relation(row), Set.of())) {
                row.adverts.add(advert.defaulting(column, Value.NULL));
            }
        }
    }

    private void derive(List<Row> changed, Gate carrier, Derivation round, Mail mail) {
        Set<RowId> staged = new LinkedHashSet<>();
        for (Row row : changed) {
            switch (row.id.kind()) {
                case TABLE -> chase.follow(relation(row), row, round, mail);
                case ALIAS -> aliases.follow(row, round, mail);
                default -> staged.add(row.id);
            }
            if (row.isRead || row.id.kind() == RowId.Kind.ALIAS) {
                Unifier.findReaders(row, parts.batch(), staged);
            }
        }
        for (RowId id : staged) {
            Row row = parts.rows().get(id);
            new Unifier(unifying, relation(row), row, round, mail).resolve();
        }
        for (Row row : changed) {
            if (row.id.kind() != RowId.Kind.TABLE) {
                introductions.follow(row, mail);
            }
        }
        exports.settle(carrier, round, mail);
    }

    private Relation relation(Row row) {
        return parts.catalogue().relation(row.id.owner());
    }
}
