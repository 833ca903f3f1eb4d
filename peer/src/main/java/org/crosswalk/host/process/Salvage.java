package org.crosswalk.host.process;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.boundary.Identity;
import org.crosswalk.core.engine.PeerEngine;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.recovery.EnteredValues;
import org.crosswalk.core.replay.FormerBlanks;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.csv.SheetWriter;
import org.crosswalk.host.driver.UnavailableException;
import org.crosswalk.host.rocks.DataFolder;
import org.crosswalk.host.rocks.RocksStore;
import org.crosswalk.host.sql.QueryException;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.value.Value;

/** Reads the rows out of a data folder whose keys are lost, by running a copy of it alone under throw-away keys. */
public final class Salvage {
    /** Without it, Excel does not read UTF-8. */
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private static final Duration POLL = Duration.ofMillis(100);

    private Salvage() {}

    /**
     * What has been written.
     *
     * @param held the lines of {@link #HELD_FILE}, which is written only if there are any
     * @param fills likewise of {@link #FILLS_FILE}
     * @param wasRecovering whether it had no tables, so that these come from its own log and what a backup had
     */
    public record Outcome(
            SortedMap<String, Long> rows, int held, int fills, boolean wasRecovering, boolean hadNetworkKey) {}

    public static final String HELD_FILE = "held/edits.csv";

    /** A recovery has lost the placeholders that are computed under the network's key. Without that key, their fills find no row. */
    public static final String FILLS_FILE = "held/fills.csv";

    private static final List<String> COLUMNS_OF_FILLS = List.of("transaction", "placeholder", "id");

    /** Writes each table as CSV into a new folder. */
    public static Outcome run(Applied applied, Network network, String name, Path data, Path to)
            throws IOException, InterruptedException {
        if (!DataFolder.holdsData(data)) {
            throw new IOException(data + " holds no peer's data");
        }
        if (Files.exists(to, LinkOption.NOFOLLOW_LINKS)) {
            throw new IOException(to + " exists already; name a new folder");
        }
        Network alone = onLoopback(network);
        Path work = to.resolve(".copy");
        // First, so that a refusal leaves no folder in the way of the next try.
        try (DataFolder original = DataFolder.open(data, name)) {
            PrivateFiles.createFolder(work);
            if (!applied.digest().isEmpty()) {
                // The log is read with the defaults that it knows of.
                applied.copyTo(work);
            }
            new Issuer(work, alone).ensure(List.of(name));
            boolean hasKey = takeNetworkKey(applied.folder(), Credentials.of(work, name));
            original.copyTo(work.resolve("data"), Credentials.of(work, name));
            if (!hasKey) {
                findFormerBlanks(alone, name, work);
            }
            boolean wasRecovering;
            Network running = alone;
            SortedMap<String, Long> rows;
            HeldEdits held;
            try (RunningPeer peer = RunningPeer.start(work, alone, name, work.resolve("data"))) {
                wasRecovering = isRecovering(peer);
                if (wasRecovering) {
                    running = withoutOthers(alone, name, peer.read(Engine::clock));
                    recover(peer, running);
                }
                rows = export(PeerClient.of(work, alone.peer(name)), alone.peer(name), to);
                held = peer.read(engine -> HeldEdits.of(engine, name));
            }
            List<List<Value>> edits = fromLog(running, name, work, held::lines);
            List<List<Value>> fills =
                    wasRecovering && !hasKey ? fromLog(running, name, work, Salvage::fills) : List.of();
            list(HeldEdits.COLUMNS, edits, to.resolve(HELD_FILE));
            list(COLUMNS_OF_FILLS, fills, to.resolve(FILLS_FILE));
            return new Outcome(rows, edits.size(), fills.size(), wasRecovering, hasKey);
        } finally {
            PrivateFiles.deleteAll(work);
        }
    }

    /** The placeholders of columns that a mapping leaves out are computed under it, and every peer has it. */
    private static boolean takeNetworkKey(Path network, Credentials own) throws IOException {
        for (String holder : Credentials.holdersIn(network)) {
            if (own.takeNetworkKeyOf(Credentials.of(network, holder))) {
                return true;
            }
        }
        return false;
    }

    /** A first start brings the store up to this release. */
    private static void findFormerBlanks(Network network, String name, Path work)
            throws IOException, InterruptedException {
        RunningPeer.start(work, network, name, work.resolve("data")).close();
        Credentials credentials = Credentials.of(work, name);
        Identity identity = new Identity(name, credentials.networkKey(), credentials.peerKey(), true, 0);
        try (DataFolder copy = DataFolder.open(work.resolve("data"), name);
                RocksStore store = copy.openStore()) {
            FormerBlanks.find(new PeerEngine(network.stored(), identity, store, Limits.USUAL).plan(), store);
            PrivateFiles.deleteAll(copy.tables());
        }
    }

    private static void recover(RunningPeer peer, Network network) throws IOException, InterruptedException {
        peer.pause();
        peer.resume(network);
        while (isRecovering(peer)) {
            Thread.sleep(POLL);
        }
    }

    private static List<List<Value>> fromLog(
            Network network, String name, Path work, Function<EnteredValues, List<List<Value>>> lines)
            throws IOException {
        Credentials credentials = Credentials.of(work, name);
        Plan plan = new Plan(network.stored(), name, credentials.networkKey(), credentials.peerKey());
        try (DataFolder copy = DataFolder.open(work.resolve("data"), name);
                RocksStore store = copy.openStore()) {
            return lines.apply(new EnteredValues(plan, store));
        }
    }

    private static List<List<Value>> fills(EnteredValues log) {
        return log.fills().stream()
                .map(fill -> List.of(new Value.Text(log.plan().name(fill.stamp())), fill.placeholder(), fill.id()))
                .toList();
    }

    /** At the end of a recovery the store is opened anew, and nothing answers for a moment. */
    private static boolean isRecovering(RunningPeer peer) {
        try {
            return peer.read(Engine::status).state().equals("recovering");
        } catch (CompletionException e) {
            if (e.getCause() instanceof UnavailableException cause
                    && cause.code().equals("recovering")) {
                return true;
            }
            throw e;
        }
    }

    /** A recovery waits for every neighbour, so it ends once there is none. */
    private static Network withoutOthers(Network network, String name, long clock) {
        Network single = new Network(
                new TreeMap<>(Map.of(name, network.peer(name))),
                network.mappings().stream()
                        .filter(mapping -> mapping.source().equals(name)
                                && mapping.target().equals(name))
                        .toList());
        return single.after(network, Edition.stampAfter(clock), true);
    }

    private static SortedMap<String, Long> export(PeerClient client, Peer peer, Path to) throws IOException {
        SortedMap<String, Long> rows = new TreeMap<>();
        for (String table : peer.tables().keySet()) {
            PeerClient.Export export = awaitExport(client, table);
            PrivateFiles.write(to.resolve(table.replace("%", "%25").replace("/", "%2F") + ".csv"), draft -> {
                try (InputStream in = export.csv();
                        OutputStream out = Files.newOutputStream(draft)) {
                    out.write(BYTE_ORDER_MARK.getBytes(StandardCharsets.UTF_8));
                    in.transferTo(out);
                }
            });
            rows.put(table, export.rows());
        }
        return rows;
    }

    private static void list(List<String> columns, List<List<Value>> lines, Path file) throws IOException {
        if (!lines.isEmpty()) {
            PrivateFiles.createFolder(file.resolveSibling(""));
            StringBuilder csv = new StringBuilder(BYTE_ORDER_MARK);
            new SheetWriter(csv).write(columns, lines);
            PrivateFiles.write(file, csv.toString());
        }
    }

    /** The copy for SQL is made anew, which takes as long as the tables are large. */
    private static PeerClient.Export awaitExport(PeerClient client, String table) throws IOException {
        while (true) {
            try {
                return client.exportAmidParts(table);
            } catch (ApiException e) {
                if (!Objects.equals(QueryException.catchingUp().getMessage(), e.getMessage())
                        || client.get("/v1/status").has("problem")) {
                    throw e;
                }
            }
        }
    }

    /** Nobody can be dialled at port 0. */
    private static Network onLoopback(Network network) throws IOException {
        Peer.Address api = Rehearsal.freeAddress();
        Peer.Address nowhere = new Peer.Address(api.host(), 0);
        SortedMap<String, Peer> peers = new TreeMap<>();
        network.peers()
                .forEach((name, peer) -> peers.put(
                        name, new Peer(name, api, peer.link() == null ? null : nowhere, peer.tables(), peer.trust())));
        return new Network(peers, network.mappings(), network.edition());
    }
}
