package org.crosswalk.lab.week;

import java.util.List;

/** What a network is generated from. Peers are dealt to the hosts in turn, so that each host gets its share of hubs. */
record Plan(int peers, long rows, long seed, List<String> hosts, int firstPort, boolean surrogate) {
    Plan(int peers, long rows, long seed, List<String> hosts, int firstPort) {
        this(peers, rows, seed, hosts, firstPort, false);
    }

    String host(Campus campus) {
        return hosts.get(campus.index() % hosts.size());
    }

    String api(Campus campus) {
        return host(campus) + ":" + (firstPort + campus.index());
    }

    String link(Campus campus) {
        return host(campus) + ":" + linkPort(campus);
    }

    int linkPort(Campus campus) {
        return firstPort + peers + campus.index();
    }
}
