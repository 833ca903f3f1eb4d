package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.plan.Join;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;

/**
 * Sends a head row once, however many matches give it: a course is not sent again with each of its exams. An export keeps
 * only the derivations that it passes. When one of those ends, the others are found by running the join again.
 */
final class Exports {
    private record Grouped(Rule rule, List<Integer> group, Matcher matcher, Join join) {}

    private final Rows rows;
    private final Picker picker;
    private final Seals seals;
    private final Conclusions conclusions;
    private final Map<Integer, Grouped> rules = new HashMap<>();
    private Map<RowId, Delivery> offers = new LinkedHashMap<>();

    Exports(Rows rows, Picker picker, Seals seals, Conclusions conclusions) {
        this.rows = rows;
        this.picker = picker;
        this.seals = seals;
        this.conclusions = conclusions;
    }

    void add(Rule rule, Matcher matcher, Indexes indexes) {
        List<Integer> group = rule.group();
        if (group != null) {
            Join join = Join.within(rule, group);
            indexes.require(rule, join, group);
            rules.put(rule.id(), new Grouped(rule, group, matcher, join));
        }
    }

    /** Where the current round puts what this match of a rule gives. */
    Delivery offer(Rule rule, Value[] slots) {
        return offers.computeIfAbsent(row(rule, slots), Delivery::new);
    }

    static RowId row(Rule rule, Value[] slots) {
        List<Value> group = new ArrayList<>();
        requireNonNull(rule.group()).forEach(slot -> group.add(slots[slot]));
        return new RowId(RowId.Kind.EXPORT, rule.id(), group);
    }

    void forget() {
        offers.clear();
    }

    /** Ends the round: sends on what the offers change. */
    void settle(Gate carrier, Derivation round, Mail mail) {
        if (offers.isEmpty()) {
            return;
        }
        Map<RowId, Delivery> offered = offers;
        offers = new LinkedHashMap<>();
        for (Delivery offer : offered.values()) {
            Row row = rows.get(offer.row());
            Grouped grouped = requireNonNull(rules.get(offer.row().owner()));
            Value[] slots = grouped.matcher().slots(grouped.group(), offer.row().key());
            if (isUpset(row, offer)) {
                Firing firing = new Firing(
                        grouped.rule(), grouped.matcher(), conclusions, round, Firing.AFRESH, (_, _) -> offer);
                grouped.matcher().within(slots, grouped.join(), round, firing);
            } else if (offer.adverts().stream().allMatch(advert -> isCovered(row, advert))) {
                continue;
            }
            take(rows.change(offer.row()), offer, carrier, grouped.rule(), slots, round, mail);
        }
    }

    /** Whether a derivation that was not kept may now be needed. */
    private boolean isUpset(Row row, Delivery offer) {
        for (Advert kept : row.adverts) {
            if (offer.news().stream().anyMatch(news -> kept.restsOn(news.token()))
                    || offer.adverts().stream()
                            .anyMatch(advert -> Spares.contradicts(advert.entry, kept.entry)
                                    && !hasEnded(row, kept, advert.born))) {
                return true;
            }
        }
        return !offer.news().isEmpty() && offer.adverts().stream().anyMatch(advert -> mayGoOn(row, offer, advert));
    }

    /** Whether a derivation may pass and end, so that one which was dropped under a shadow would take over from it. */
    private boolean mayGoOn(Row row, Delivery offer, Advert advert) {
        return offer.news().stream().anyMatch(news -> advert.restsOn(news.token()))
                && row.adverts.stream().anyMatch(kept -> Spares.shadows(kept.entry, advert.entry))
                && !isCovered(row, advert);
    }

    private boolean hasEnded(Row row, Advert kept, Time by) {
        return row.isEndedBy(kept, news -> news.at().isBefore(by) && news.gate().isSealed(seals));
    }

    private boolean isCovered(Row row, Advert advert) {
        for (Pass pass : row.passes) {
            if (Spares.standsFor(row, pass.entry(), advert.entry)
                    && !advert.born.next().isBefore(pass.born)
                    && pass.gate.isWithin(advert.gate, seals)
                    && row.end(pass, row.news.size(), _ -> true).equals(Time.NEVER)) {
                return true;
            }
        }
        return false;
    }

    private void take(Row row, Delivery offer, Gate carrier, Rule rule, Value[] slots, Derivation round, Mail mail) {
        offer.news().forEach(news -> row.hear(news, row.oldNews, seals));
        Spares.admit(row, offer.adverts(), seals);
        picker.pick(row, carrier);
        Spares.drop(row, seals);
        row.stir();
        RowId head = conclusions.key(rule, slots).row();
        Derivation shared = round.shared();
        for (Pass pass : row.passes) {
            shared.forward(
                    row,
                    pass,
                    false,
                    () -> mail.to(requireNonNull(rule.target()).peer(), Mail.address(head, pass.entry())));
        }
        row.endRound();
        Litter.clear(row, seals);
    }
}
