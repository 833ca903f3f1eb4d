package org.crosswalk.core.meaning;

import java.util.List;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** What a row tells other peers without a mapping: the guards that are open, and what its placeholders stand for. */
final class Announcements {
    private final Speaker speaker;
    private final Plan plan;
    private final Tables tables;
    private final Rel rel;
    private final List<Value> key;
    private final Tau txn;

    Announcements(Speaker speaker) {
        this.speaker = speaker;
        plan = speaker.plan;
        tables = speaker.tables;
        rel = speaker.rel;
        key = speaker.key;
        txn = speaker.txn;
    }

    /** Tells a guarded mapping's target of each subject for which the guard is open. */
    void scout(Image row) {
        for (Rules.Scout scout : speaker.rules.scouts(rel, key)) {
            Value subject = row.values()[scout.column()];
            if (scout.parent() == null) {
                tables.world.noteSeeingIds();
            } else {
                List<Image> parents = tables.find(scout.parent().byKey, List.of(subject));
                subject = parents.isEmpty() ? Value.NULL : parents.getFirst().values()[scout.nameColumn()];
            }
            if (!(subject instanceof Value.Null)) {
                open(scout.peer(), List.of(new Value.Int(plan.tag(subject))));
            }
        }
    }

    void open(int peer, List<Value> tag) {
        Claim open = new Claim(
                Binding.BIRTH,
                Cell.bare(Value.NULL, Tau.NONE, Route.EMPTY),
                List.of(),
                Tau.NONE,
                1,
                0,
                Tau.NONE,
                new Cell[1]);
        speaker.give(new Given(peer, Plan.SCOUT, tag, tag, 0, speaker.source(0), open));
    }

    /**
     * Placeholders travel as they are spelled, and what they stand for follows: for an id always, and else while a match selects it.
     * After that the neighbour keeps what it has been told, for as long as that is true.
     */
    void tellBindings() {
        for (int i = 0; i < speaker.told().size(); i++) {
            Said.Told one = speaker.told().get(i);
            tables.world.noteSeeingIds();
            if (rel.naming != null && txn.isOld()) {
                tables.binding.spellings(one.placeholder()).stream()
                        .filter(Unknown.SHARED::is)
                        .forEach(old -> tellLike(one, old));
            }
            tables.world.beginQuestion(one.placeholder());
            List<Cell> all = tables.world.endQuestion(tables.binding.offers(one.placeholder()));
            if (all.isEmpty()) {
                continue;
            }
            int place = Route.place(plan.atlas.idOfBindings(one.peer()), Binding.OFFER);
            List<Cell> offers = rel.authors.front(all).stream()
                    .filter(offer -> !offer.route().wasIn(place))
                    .filter(offer -> !offer.value().isReal() || speaker.stillShows(one) || hasTold(one, offer.value()))
                    .map(offer -> offer.by(offer.route().plus(place), offer.taint()))
                    .toList();
            if (!offers.isEmpty()) {
                speaker.bind(one.peer(), one.placeholder(), Binding.OFFER, Cell.chain(offers), 0);
                offers.forEach(offer -> tellLike(one, offer.value()));
            }
        }
    }

    private void tellLike(Said.Told one, Value other) {
        speaker.tell(new Said.Told(one.peer(), other, one.isId()), speaker.stillShows(one));
    }

    private boolean hasTold(Said.Told one, Value meant) {
        return speaker.memory.stream()
                .anyMatch(given -> given.peer() == one.peer()
                        && given.head() == Plan.SCOUT
                        && given.row().equals(Binding.keyOf(one.placeholder()))
                        && Plan.valuesOf(given.claim()).contains(meant));
    }
}
