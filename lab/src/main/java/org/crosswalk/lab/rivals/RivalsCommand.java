package org.crosswalk.lab.rivals;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

@Command(name = "rivals", description = "Measures Crosswalk and another system side by side, and checks every row.")
public final class RivalsCommand {
    @Spec
    private CommandSpec spec;

    @Option(names = "--runs", scope = ScopeType.INHERIT, description = "How many runs each system gets, in turn.")
    private int runs = 3;

    @Option(names = "--rival-only", scope = ScopeType.INHERIT, description = "Leaves Crosswalk out, to tune the rival.")
    private boolean rivalOnly;

    @Option(
            names = "--crosswalk-options",
            scope = ScopeType.INHERIT,
            paramLabel = "OPTIONS",
            description = "For each peer's JVM.")
    private String crosswalkOptions = Crosswalk.OPTIONS;

    @Option(
            names = "--postgresql",
            scope = ScopeType.INHERIT,
            paramLabel = "DIR",
            description = "The folder with PostgreSQL's pg_ctl. Without it, Crosswalk runs alone.")
    private @Nullable Path postgresql;

    @Option(
            names = "--jars",
            scope = ScopeType.INHERIT,
            paramLabel = "DIR",
            description = "The folder with SymmetricDS's jars, among which is PostgreSQL's JDBC driver.")
    private @Nullable Path jars;

    @Option(
            names = "--postgresql-set",
            scope = ScopeType.INHERIT,
            paramLabel = "NAME=VALUE",
            description = "One more line for postgresql.conf.")
    private List<String> postgresqlSettings = new ArrayList<>();

    @Command(showDefaultValues = true, description = "Rows a second and latency along a chain, against SymmetricDS.")
    void chain(
            @Mixin ChainCase work,
            @Option(
                            names = "--symmetricds-set",
                            paramLabel = "NAME=VALUE",
                            description = "Changes one of its settings.")
                    @Nullable
                    Map<String, String> changes)
            throws IOException, InterruptedException {
        require(work.peers >= 2, "--peers must be 2 or more");
        require(work.rate > 0 && work.seconds > 0 && work.rows > 0, "--rate, --seconds and --rows must be 1 or more");
        Map<String, Contest.Entrant> entrants = new LinkedHashMap<>();
        Postgres.Installation postgres = postgres();
        if (postgres != null) {
            var installation = new SymmetricDs.Installation(requireNonNull(jars), changes == null ? Map.of() : changes);
            entrants.put("SymmetricDS", yard -> work.run(new SymmetricDs(yard, work.peers, postgres, installation)));
        }
        hold(entrants, yard -> work.run(new Crosswalk(yard, work.peers, crosswalkOptions)));
    }

    @Command(
            showDefaultValues = true,
            description = "Edits behind a backlog, against PostgreSQL's logical replication.")
    void backlog(
            @Mixin BacklogCase work,
            @Option(
                            names = "--subscription",
                            paramLabel = "OPTIONS",
                            defaultValue = LogicalReplication.OPTIONS,
                            description = "The options of CREATE SUBSCRIPTION.")
                    String options)
            throws IOException, InterruptedException {
        require(work.rows > 0 && work.transaction > 0, "--rows and --transaction must be 1 or more");
        Map<String, Contest.Entrant> entrants = new LinkedHashMap<>();
        Postgres.Installation postgres = postgres();
        if (postgres != null) {
            entrants.put(
                    "PostgreSQL", yard -> work.run(new LogicalReplication(yard, BacklogCase.PEERS, postgres, options)));
        }
        hold(entrants, yard -> work.run(new Crosswalk(yard, BacklogCase.PEERS, crosswalkOptions)));
    }

    private Postgres.@Nullable Installation postgres() throws IOException {
        require((postgresql == null) == (jars == null), "--postgresql and --jars go together");
        if (postgresql == null || jars == null) {
            return null;
        }
        require(Files.isExecutable(postgresql.resolve("pg_ctl")), "--postgresql has no pg_ctl");
        require(Files.isDirectory(jars), "--jars names no folder");
        return new Postgres.Installation(postgresql, Postgres.driverIn(jars), postgresqlSettings);
    }

    private void hold(Map<String, Contest.Entrant> entrants, Contest.Entrant crosswalk)
            throws IOException, InterruptedException {
        require(runs > 0, "--runs must be 1 or more");
        require(postgresql != null || !rivalOnly, "--rival-only needs --postgresql");
        if (!rivalOnly) {
            entrants.put("Crosswalk", crosswalk);
        }
        Contest.hold(entrants, runs, spec.commandLine().getOut());
    }

    private void require(boolean condition, String message) {
        if (!condition) {
            throw new ParameterException(spec.commandLine(), message);
        }
    }
}
