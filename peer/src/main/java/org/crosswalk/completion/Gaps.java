package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;

/** Says where more may come of the transactions that a peer shows. Nothing is decided by that; it lets a read be checked. */
record Gaps(Exchange.Parts parts, Board board, Relevance relevance, Visibility visibility) {
    /** Takes the transactions that have hidden parts here, or are own and unsealed. */
    List<Gap> among(Stream<Stamp> unfinished) {
        Stream<Stamp> noticed = board.pages().stream()
                .flatMap(page -> page.notices
                        .between(0, Long.MAX_VALUE)
                        .map(ofCarrier -> ofCarrier.getFirst().carrier()));
        return Stream.concat(unfinished, noticed)
                .distinct()
                .filter(stamp -> !stamp.isRepair() && (parts.policy().isOwn(stamp) || visibility.hasShown(stamp)))
                .flatMap(this::of)
                .distinct()
                .toList();
    }

    private Stream<Gap> of(Stamp shown) {
        Catalogue catalogue = parts.catalogue();
        boolean isHidden = !visibility.isComplete(shown);
        boolean isAnywhere = isHidden && parts.policy().isOwn(shown);
        List<Gap> gaps = new ArrayList<>();
        for (Notice notice : board.of(shown)) {
            if (notice instanceof Notice.After after) {
                isAnywhere |= !visibility.isComplete(after.on()) && relevance.matters(after);
            } else if (notice instanceof Claim claim
                    && (isHidden || (claim.isOpen() && relevance.unexcused(claim) != null))
                    && catalogue.hasPeer(claim.sender)
                    && catalogue.hasPeer(claim.addressee)) {
                gaps.add(new Gap(shown, Optional.of(catalogue.peer(claim.sender)), catalogue.peer(claim.addressee)));
            }
        }
        if (isAnywhere || (isHidden && gaps.isEmpty())) {
            gaps.add(new Gap(
                    shown, Optional.empty(), catalogue.peer(parts.policy().self())));
        }
        return gaps.stream();
    }
}
