package org.crosswalk.tools.postgres;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.json.Json;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Commits that go to the peer in one request, each as a transaction of its own. The edits of each are made before the peer has had the
 * earlier ones, so a run ends before a commit whose edits could depend on what the peer makes of those.
 */
final class CommitRun {
    static final int MOST_COMMITS = 100;
    static final int MOST_WEIGHT = 500;

    /** @param transactions the peer's names for the first so many commits */
    record Result(SequencedMap<UUID, String> transactions, boolean isNextRefused) {}

    private final RemoteTables remote;
    private final Outbox outbox;
    private final PeerFeed feed;
    private final List<Lane> arrivals;
    private final boolean isInParts;
    private final @Nullable Long step;
    private final Set<RowKey> written = new HashSet<>();

    /** Only the peer's steps will tell which rows have these keys. */
    private final Set<RowKey> unsettled = new HashSet<>();

    CommitRun(RemoteTables remote, Outbox outbox, PeerFeed feed, List<Lane> arrivals, boolean isInParts)
            throws IOException, InterruptedException {
        this.remote = remote;
        this.outbox = outbox;
        this.feed = feed;
        this.arrivals = arrivals;
        this.isInParts = isInParts;
        step = feed.readForACommit();
    }

    Result send(SequencedMap<Outbox.Batch, Changes> commits) throws SQLException, IOException {
        try {
            return translateAndPost(commits);
        } catch (ApiException e) {
            if (e.status() >= 500) {
                throw e;
            }
            // The peer could not read one of them, and has taken none.
            return new Result(new LinkedHashMap<>(), true);
        }
    }

    private Result translateAndPost(SequencedMap<Outbox.Batch, Changes> commits) throws SQLException, IOException {
        List<Changes> translated = new ArrayList<>();
        Namesakes namesakes = new Namesakes(outbox.session(), outbox.installation(), new PeerRows(remote));
        Set<RowChange> slips = namesakes.slipsIn(
                commits.values().stream()
                        .flatMap(commit -> commit.list().stream())
                        .toList(),
                _ -> false);
        for (Changes commit : commits.values()) {
            if (!Collections.disjoint(slips, commit.list())
                    || !(translate(commit) instanceof Changes changes)
                    || !namesakes.joinedUnseen(changes, feed.pending()).isEmpty()) {
                break;
            }
            translated.add(changes);
        }
        var ofThePeer = new PeerRows(remote)
                .find(translated.stream()
                        .flatMap(changes -> Stream.concat(
                                Respelling.inDoubt(changes.list()).stream(),
                                changes.list().stream().filter(this::mayMeetARow)))
                        .map(RowChange::key)
                        .collect(Collectors.toSet()));
        List<List<Edit>> run = new ArrayList<>();
        for (Changes changes : translated) {
            List<Edit> edits = editsOf(changes, ofThePeer);
            if (edits.isEmpty()) {
                break;
            }
            run.add(edits);
        }
        return post(commits, run);
    }

    private boolean mayMeetARow(RowChange change) {
        return change.before() == null
                && (!feed.isOpen() || feed.pending().keys().contains(change.key()));
    }

    /** Null if it has to be sent alone. */
    private @Nullable Changes translate(Changes commit) {
        try {
            List<RowChange> orphans = new ArrayList<>();
            Changes changes = feed.pending().translate(commit, orphans);
            List<RowChange> both = Stream.concat(commit.list().stream(), changes.list().stream())
                    .toList();
            if (!orphans.isEmpty()
                    || !new Replacements(changes, outbox.installation())
                            .ofParents()
                            .isEmpty()
                    || Crossing.ofCommit(commit, arrivals).hasMetOthers()
                    || both.stream()
                            .flatMap(change -> Stream.concat(change.keys(), change.newParents().stream()))
                            .anyMatch(unsettled::contains)) {
                return null;
            }
            both.stream()
                    .filter(change -> !change.staysPut()
                            && (change.before() != null || feed.pending().keys().contains(change.key())))
                    .flatMap(RowChange::keys)
                    .forEach(unsettled::add);
            return changes;
        } catch (Changes.ClashException _) {
            return null;
        }
    }

    /** None if it has to be sent alone. */
    private List<Edit> editsOf(Changes changes, Map<RowKey, List<Value>> ofThePeer) throws SQLException, IOException {
        var spellings = new Respelling(outbox.session()).atThePeer(changes.list(), ofThePeer);
        Edits edits = new Edits(changes, outbox.installation(), spellings);
        try {
            edits.notePresent(ofThePeer, new PeerRows(remote));
        } catch (Changes.ClashException _) {
            return List.of();
        }
        boolean isSure = edits.unfitValue().isEmpty() && Collections.disjoint(written, spellings.keySet());
        written.addAll(changes.keys());
        return isSure ? edits.list(step != null) : List.of();
    }

    private Result post(SequencedMap<Outbox.Batch, Changes> commits, List<List<Edit>> run) throws IOException {
        List<Outbox.Batch> batches = List.copyOf(commits.keySet());
        List<Changes> changes = List.copyOf(commits.values());
        SequencedMap<UUID, String> transactions = new LinkedHashMap<>();
        if (!run.isEmpty()) {
            byte[] body = Json.bytes(out -> {
                out.writeStartArray();
                for (int i = 0; i < run.size(); i++) {
                    long waitedMs = changes.get(i).freesAName()
                            ? 0
                            : Outbox.waitedMs(batches.get(i).time());
                    Edit.Terms terms = new Edit.Terms(true, isInParts ? true : null, step, List.of(), waitedMs);
                    RemoteTables.write(out, batches.get(i).id().toString(), null, terms, run.get(i));
                }
                out.writeEndArray();
            });
            for (JsonNode name : remote.client()
                    .send("POST", "/v1/attachment/transactions", body)
                    .path("transactions")) {
                transactions.put(batches.get(transactions.size()).id(), name.asText());
            }
        }
        return new Result(transactions, transactions.size() < run.size());
    }
}
