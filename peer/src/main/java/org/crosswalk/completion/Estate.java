package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.crosswalk.exchange.Seals;
import org.crosswalk.exchange.Stamp;

/** The wills of neighbours, by which this peer seals their transactions if they vanish. Losing them costs only time. */
final class Estate {
    private final int self;
    private final Seals seals;
    private final Map<Integer, NavigableMap<Stamp, List<Claim>>> wills = new HashMap<>();

    Estate(int self, Seals seals) {
        this.self = self;
        this.seals = seals;
    }

    void add(Claim will) {
        if (!seals.has(will.carrier())) {
            wills.computeIfAbsent(will.sender(), _ -> new TreeMap<>())
                    .computeIfAbsent(will.carrier(), _ -> new ArrayList<>())
                    .add(will);
        }
    }

    boolean isEmpty() {
        return wills.isEmpty();
    }

    /** Drops the wills that an origin has outlived. */
    void sealed(int origin) {
        NavigableMap<Stamp, List<Claim>> ofOrigin = wills.get(origin);
        while (ofOrigin != null && !ofOrigin.isEmpty() && seals.has(ofOrigin.firstKey())) {
            ofOrigin.pollFirstEntry();
        }
        if (ofOrigin != null && ofOrigin.isEmpty()) {
            wills.remove(origin);
        }
    }

    /** Claims and seals for an absent neighbour, as far as this peer has had its own share from it. */
    void execute(Link absent, Consumer<Claim> claim, Consumer<Stamp> seal) {
        NavigableMap<Stamp, List<Claim>> ofOrigin = wills.remove(absent.id);
        for (List<Claim> claims : ofOrigin == null ? List.<List<Claim>>of() : ofOrigin.values()) {
            if (claims.stream().anyMatch(will -> will.addressee() == self && will.sequence() > absent.taken())) {
                return;
            }
            claims.forEach(claim);
            seal.accept(claims.getFirst().carrier());
        }
    }
}
