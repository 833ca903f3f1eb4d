package org.crosswalk.completion;

import java.util.Optional;
import org.crosswalk.exchange.Stamp;

/**
 * A transaction shows at a peer although more of it may come over a link.
 *
 * @param sender empty for all the links to the addressee
 */
public record Gap(Stamp transaction, Optional<String> sender, String addressee) {}
