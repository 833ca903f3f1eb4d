package org.crosswalk.exchange;

import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.crosswalk.plan.Plan;

/** The ways to bring the rows that are there into line with a new definition, and the parts of exchange that they work with. */
public final class Refit {
    final String self;
    final Plan plan;
    final Exchange.Parts parts;
    final Picker picker;
    final Indexes indexes;
    final Stops stops;
    final Conclusions conclusions;
    final Exports exports;
    final Aliases aliases;
    final Unifier.Context unifying;
    final Sightings sightings;
    final Scouts scouts;
    final Restatements restatements;
    final Embargo embargo;
    final Inventories inventories;
    private final Defaults defaults;
    private final BiFunction<Gate, Mail, Exchange.Result> runner;

    Refit(
            String self,
            Plan plan,
            Exchange.Parts parts,
            Picker picker,
            Indexes indexes,
            Stops stops,
            Conclusions conclusions,
            Exports exports,
            Aliases aliases,
            Unifier.Context unifying,
            Sightings sightings,
            Scouts scouts,
            Restatements restatements,
            Embargo embargo,
            Inventories inventories,
            BiFunction<Gate, Mail, Exchange.Result> runner) {
        this.self = self;
        this.plan = plan;
        this.parts = parts;
        this.picker = picker;
        this.indexes = indexes;
        this.stops = stops;
        this.conclusions = conclusions;
        this.exports = exports;
        this.aliases = aliases;
        this.unifying = unifying;
        this.sightings = sightings;
        this.scouts = scouts;
        this.restatements = restatements;
        this.embargo = embargo;
        this.inventories = inventories;
        this.runner = runner;
        defaults = new Defaults(this);
    }

    public Embargo embargo() {
        return embargo;
    }

    public Inventories inventories() {
        return inventories;
    }

    public Backfill backfill() {
        return new Backfill(this);
    }

    public Defaults defaults() {
        return defaults;
    }

    /** {@code tables} has the ids of each peer's. */
    public Refiring refiring(SetMultimap<String, Integer> tables) {
        return new Refiring(this, tables);
    }

    /** Unless it is to look everywhere, it looks only at the tables of the inventories that are complete. */
    public Withdrawal withdrawal(Predicate<Stamp> isShown, boolean isEverywhere) {
        return new Withdrawal(this, isShown, isEverywhere);
    }

    Exchange.Result run(Stamp repair, Mail mail) {
        return runner.apply(Gate.of(repair, List.of()), mail);
    }
}
