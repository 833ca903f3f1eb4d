package org.crosswalk.tools.cli;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.tools.shell.Lookup;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk undo}. */
@Command(name = "undo", description = "Takes back a transaction, so that what it overrode or deleted counts again.")
final class UndoCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private NetworkArgument network;

    @Parameters(index = "1", paramLabel = "TRANSACTION", description = "Its id, as sql, import and why print it.")
    private String transaction;

    @Parameters(index = "2", arity = "0..1", paramLabel = "TABLE", description = "To undo it in one row only.")
    private @Nullable String tableName;

    @Parameters(index = "3..*", paramLabel = "COLUMN=VALUE", description = "That row, as for why.")
    private @Nullable Map<String, String> cells;

    @Override
    public Integer call() throws IOException {
        String origin = network.originOf(transaction);
        RemoteTables remote = new RemoteTables(network.peer(origin), network.client(origin));
        Table table = tableName == null ? null : remote.table(tableName);
        String undo = remote.commit(
                List.of(new Edit.Undo(transaction, table, table == null ? List.of() : key(remote, table))));
        spec.commandLine().getOut().println("Undone in " + undo + ".");
        return 0;
    }

    private List<Value> key(RemoteTables remote, Table table) throws IOException {
        List<List<Value>> keys = cells == null ? List.of() : Lookup.keys(remote, table, cells, 2);
        if (keys.size() != 1) {
            throw new IOException("name one row of " + table.name() + " with COLUMN=VALUE, such as by its whole key");
        }
        return keys.getFirst();
    }
}
