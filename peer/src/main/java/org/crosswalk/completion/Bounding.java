package org.crosswalk.completion;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Sightings;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Subject;
import org.crosswalk.plan.Subjects;
import org.crosswalk.plan.Travels;
import org.jspecify.annotations.Nullable;

/**
 * Answers the claims on this peer's own transactions with their {@link Bounds}. Where no other origin has routed a subject,
 * this one has all the rows that do, so it alone can tell how far a stuck row can get.
 */
final class Bounding implements Board.Listener {
    private final Catalogue catalogue;
    private final Subjects subjects;
    private final Board board;
    private final Authors authors;
    private final Sightings sightings;
    private final Authorship authorship;
    private final int self;
    private final Map<Integer, Long> shapes = new HashMap<>();
    private final Map<Stamp, Set<Claim>> unanswered = new LinkedHashMap<>();

    Bounding(Exchange.Parts parts, Board board, Authors authors, Sightings sightings, Authorship authorship) {
        this.board = board;
        this.authors = authors;
        this.sightings = sightings;
        this.authorship = authorship;
        catalogue = parts.catalogue();
        subjects = catalogue.subjects();
        self = parts.policy().self();
        board.openClaims(claim -> claim.carrier().origin() == self).forEach(claim -> noticed(claim, null));
    }

    @Override
    public void noticed(Notice notice, @Nullable Link from) {
        Stamp carrier = notice.carrier();
        if (carrier.origin() == self && !carrier.isRepair() && notice instanceof Claim claim && claim.stage == 0) {
            unanswered.computeIfAbsent(carrier, _ -> new LinkedHashSet<>()).add(claim);
        }
    }

    /** @param isInformed whether a neighbour has said how far the lists of authors go */
    void work(BooleanSupplier isInformed) {
        if (board.openClaims() == 0) {
            unanswered.clear();
            authors.rest();
        } else if (!unanswered.isEmpty() && isInformed.getAsBoolean() && authors.areCurrent(this::shapeOf)) {
            Map<Stamp, Set<Claim>> all = new LinkedHashMap<>(unanswered);
            unanswered.clear();
            all.forEach(this::answer);
        }
    }

    private long shapeOf(int origin) {
        return shapes.computeIfAbsent(origin, _ -> subjects.shapeOf(catalogue.peer(origin)));
    }

    private void answer(Stamp carrier, Set<Claim> claims) {
        claims.removeIf(claim -> !claim.isOpen()
                || Bounds.of(claim, board.of(carrier)) != null
                || claim.parts.stream().allMatch(part -> subjectOf(part) == Names.NO_TAG));
        if (claims.isEmpty() || !authors.of(Authors.ANYBODY).isEmpty()) {
            return;
        }
        Map<Integer, Optional<Travels>> travels = new HashMap<>();
        for (Claim claim : claims) {
            Map<List<Integer>, Optional<Set<Relation>>> known = new HashMap<>();
            Bounds bounds = Bounds.from(
                    claim,
                    part -> known.computeIfAbsent(
                            List.of(subjectOf(part), part.table()),
                            _ -> travels.computeIfAbsent(subjectOf(part), this::travels)
                                    .map(all -> all.beyond(
                                            catalogue.peer(claim.sender), catalogue.relation(part.table())))));
            if (!bounds.groups().isEmpty()) {
                board.add(bounds, null);
            }
        }
    }

    private int subjectOf(Part part) {
        Relation table = catalogue.hasRelation(part.table()) ? catalogue.relation(part.table()) : null;
        Subject subject = table == null ? null : subjects.of(table);
        if (table == null
                || subject == null
                || part.key().size() != table.table().key().size()) {
            return Names.NO_TAG;
        }
        int tag = part.key().get(table.keyPosition(subject.column()));
        return Names.tagsId(tag) == (subject.role() != 0) ? Names.subjectOf(tag) : Names.NO_TAG;
    }

    /** Empty unless this peer alone routes the subject, and under one name. */
    private Optional<Travels> travels(int subject) {
        List<Dossier.Item> items =
                subject == Names.NO_TAG || sightings.isRenamed(subject) ? null : authorship.itemsOf(subject);
        if (items == null) {
            return Optional.empty();
        }
        Travels travels = new Travels(subjects);
        items.forEach(item -> travels.enter(catalogue.relation(item.table()), item.column(), item.value()));
        for (Authors.Author author : authors.of(subject)) {
            if (author.origin() != self && author.routes()) {
                return Optional.empty();
            } else if (author.origin() != self) {
                subjects.at(catalogue.peer(author.origin())).forEach(travels::enter);
            }
        }
        return Optional.of(travels);
    }
}
