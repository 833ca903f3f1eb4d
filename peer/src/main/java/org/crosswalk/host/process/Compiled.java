package org.crosswalk.host.process;

import org.crosswalk.core.admission.reach.EffectGraph;
import org.crosswalk.core.program.Findings;
import org.crosswalk.model.network.EditionLine;
import org.crosswalk.model.network.Network;

/**
 * A definition with its editions, and all that a peer would otherwise have to work out from the whole network.
 *
 * @param version see {@link Applied#version}
 */
record Compiled(String version, EditionLine line, Findings findings, EffectGraph effects) {
    static Compiled of(String version, Network network) {
        return new Compiled(version, network.line(), Findings.of(network), EffectGraph.of(network));
    }

    Network network() {
        Network network = line.network();
        network.stored().derived(Findings.class, _ -> findings);
        network.stored().derived(EffectGraph.class, _ -> effects);
        return network;
    }

    /** For a peer whose data was last opened with another, which it has to compare this one with. */
    Network networkAfter(Compiled earlier) {
        Network network = network();
        earlier.findings.handTo(network);
        return network;
    }
}
