package org.crosswalk.exchange;

import com.google.common.collect.ImmutableMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.CellFlows;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Spill;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Who has said what this peer has been sent about each shared parent, such as a course, by {@link Names#tag}. While that is one
 * origin saying one thing, a stuck exam that says the same changes nothing for the other students. A collision only holds more.
 */
public final class Parents {
    private record Cell(int table, int column) {}

    /** {@code runs} has, for each cell that has been stated, the clock of the run that did so. */
    private record Speaker(int origin, Map<Cell, Long> runs) {
        static final Speaker SEVERAL = new Speaker(0, Map.of());

        /** @param replaces whether the origin's later run has taken the place of its earlier one */
        Speaker and(Speaker other, boolean replaces) {
            Map<Cell, Long> all = new LinkedHashMap<>(runs);
            boolean agree = origin == other.origin;
            for (Map.Entry<Cell, Long> run : other.runs.entrySet()) {
                agree &= replaces
                        || all.getOrDefault(run.getKey(), run.getValue()).equals(run.getValue());
                all.merge(run.getKey(), run.getValue(), Math::max);
            }
            return agree ? new Speaker(origin, all) : SEVERAL;
        }
    }

    private static final int MOST_REMEMBERED = 4_096;

    private final Catalogue catalogue;
    private final Batch batch;
    private final Names names;

    /** For each table, where its key names a shared parent. */
    private final Map<Integer, List<Integer>> positions;
    /** Saves a hash and a read for most rows. */
    private final Map<Value, Speaker> noted = new HashMap<>();

    Parents(Catalogue catalogue, String self, Batch batch, Names names) {
        this.catalogue = catalogue;
        this.batch = batch;
        this.names = names;
        positions = Spill.parentPositions(catalogue, self);
    }

    /** Whether a run that a transaction begins may contradict what the rows here say of the parent, in the cells that it bears on. */
    public boolean mayContradict(Stamp transaction, int tag, Predicate<CellFlows.Cell> bearsOn) {
        Speaker known = speaker(tag);
        return tag == Names.NO_TAG
                || (known != null
                        && (known.origin() != transaction.origin()
                                || known.runs().entrySet().stream()
                                        .anyMatch(run -> run.getValue() != transaction.clock()
                                                && catalogue.hasRelation(
                                                        run.getKey().table())
                                                && bearsOn.test(new CellFlows.Cell(
                                                        catalogue.relation(
                                                                run.getKey().table()),
                                                        run.getKey().column())))));
    }

    /** Whether the rows here may differ in what they say of it. {@link Names#NO_TAG} asks about any parent. */
    public boolean isMixed(int tag) {
        return Speaker.SEVERAL.equals(speaker(tag));
    }

    /** Whether a row here that names it may be of another origin than this. */
    public boolean isForeignTo(int origin, int tag) {
        Speaker known = speaker(tag);
        return tag == Names.NO_TAG || (known != null && known.origin() != origin);
    }

    void note(Delivery delivery) {
        List<Integer> ofTable = positions.getOrDefault(delivery.row.owner(), List.of());
        Speaker speaker = ofTable.isEmpty() ? null : speakerOf(delivery);
        for (int i = 0; speaker != null && i < ofTable.size(); i++) {
            note(delivery.row.key().get(ofTable.get(i)), speaker);
        }
    }

    /** What a child says of its subject is not said of its shared parent. */
    private @Nullable Speaker speakerOf(Delivery delivery) {
        Speaker all = null;
        for (int i = 0; i < delivery.derivations.size(); i++) {
            Derivation derivation = delivery.derivations.get(i);
            Fact fact = derivation.fact;
            RowId row = Objects.requireNonNullElse(derivation.parent, delivery.row);
            if ((fact.column() == Relation.EXISTS || fact.is(Fact.SHARED)) && !isOfSubject(derivation, row)) {
                Speaker next = new Speaker(
                        fact.source().origin(),
                        fact.is(Fact.RESTATED) && fact.statesValue()
                                ? Map.of(
                                        new Cell(row.owner(), fact.column()),
                                        fact.source().clock())
                                : Map.of());
                all = all == null ? next : and(all, next);
            }
        }
        return all;
    }

    /** Only an origin whose children each state their parent's cells can say two things of it at a time. */
    private Speaker and(Speaker one, Speaker other) {
        return one.and(
                other,
                catalogue.hasPeer(one.origin())
                        && catalogue.relationsOf(catalogue.peer(one.origin())).stream()
                                .map(catalogue::spillOf)
                                .allMatch(spill ->
                                        spill == null || spill.columns().isEmpty()));
    }

    private boolean isOfSubject(Derivation derivation, RowId row) {
        Spill spill = row.isOfTable() ? catalogue.spillOf(catalogue.relation(row.owner())) : null;
        int column = derivation.fact.column();
        return spill != null
                && (derivation.parent != null
                        || (column != Relation.EXISTS && !spill.columns().contains(column)));
    }

    private void note(Value parent, Speaker speaker) {
        if (noted.size() > MOST_REMEMBERED) {
            noted.clear();
        }
        Speaker before = noted.put(parent, speaker);
        if (speaker.equals(before)) {
            return;
        }
        int tag = names.tag(parent);
        Speaker known = speaker(tag);
        Speaker all = known == null ? speaker : and(known, speaker);
        if (!all.equals(known)) {
            put(tag, all);
            if (all.equals(Speaker.SEVERAL)) {
                put(Names.NO_TAG, all);
            }
        }
    }

    private @Nullable Speaker speaker(int tag) {
        byte[] bytes = batch.get(key(tag));
        Decoder in = bytes == null ? null : new Decoder(bytes);
        return in == null
                ? null
                : new Speaker(
                        in.fixed32(),
                        ImmutableMap.copyOf(
                                in.list(() -> Map.entry(new Cell(in.fixed32(), in.integer()), in.number()))));
    }

    private void put(int tag, Speaker speaker) {
        Encoder out = new Encoder().fixed32(speaker.origin());
        batch.put(
                key(tag),
                out.list(
                        speaker.runs().entrySet(),
                        run -> out.fixed32(run.getKey().table())
                                .number(run.getKey().column())
                                .number(run.getValue())));
    }

    private static Encoder key(int tag) {
        return Space.SIGHTING.key().octet(Sightings.PARENT).fixed32(Names.subjectOf(tag));
    }
}
