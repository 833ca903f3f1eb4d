package org.crosswalk.lab.week;

import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;

/** What a network is generated from. Peers are dealt to the hosts in turn, so that each host gets its share of hubs. */
record Plan(int peers, long rows, long seed, List<String> hosts, int firstPort, boolean surrogate, boolean renumbers) {
    Plan(int peers, long rows, long seed, List<String> hosts, int firstPort) {
        this(peers, rows, seed, hosts, firstPort, false, false);
    }

    /** Fewer campuses could not have as many partnerships as the workload asks for. */
    Plan checked(CommandSpec command) {
        if (peers < (surrogate ? 14 : 12) || peers > 3000 || (surrogate && peers % 2 != 0)) {
            throw new ParameterException(
                    command.commandLine(),
                    surrogate ? "--peers must be even, and from 14 to 3000" : "--peers must be from 12 to 3000");
        }
        if (surrogate && renumbers) {
            throw new ParameterException(command.commandLine(), "--renumber needs the standard week");
        }
        return this;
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
