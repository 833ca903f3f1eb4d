package org.crosswalk.host.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.MalformedException;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.rights.ForbiddenException;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.value.ValueException;
import org.jspecify.annotations.Nullable;

/**
 * The body of a commit, read in one pass and with no tree in between.
 *
 * @param refusal its answer, unless it repeats a request that was committed under an earlier definition
 */
record CommitBody(
        @Nullable String id, List<Edit> edits, @Nullable ApiError refusal) {
    static final int MAX_EDITS = RemoteTables.MAX_EDITS;
    static final int MAX_ID_CHARS = 1000;
    private static final int MAX_REASON_CHARS = 1000;
    private static final String ID_SEPARATOR = "\u001f";

    static CommitBody read(byte[] body, Peer peer) throws IOException {
        try (JsonParser in = Json.FACTORY.createParser(body)) {
            in.nextToken();
            return read(in, peer, List.of());
        }
    }

    /** @param before the ids of those that come before it in one request */
    static CommitBody read(JsonParser in, Peer peer, List<String> before) throws IOException {
        List<String> after = before;
        String id = null;
        String reason = "";
        boolean orHold = false;
        Boolean more = null;
        Long keysAsOf = null;
        long waitedMs = 0;
        List<Edit> edits = new ArrayList<>();
        AtomicReference<@Nullable ApiError> refusal = new AtomicReference<>();
        if (!in.hasToken(JsonToken.START_OBJECT)) {
            throw new MalformedException("the body must be a JSON object with 'edits'");
        }
        for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
            in.nextToken();
            switch (field) {
                case "id" -> id = in.hasToken(JsonToken.VALUE_NULL) ? null : id(in);
                case "reason" -> reason = in.hasToken(JsonToken.VALUE_NULL) ? "" : EditReader.text(in, "reason");
                case "or_hold" -> orHold = EditReader.flag(in, field);
                case "more" -> more = EditReader.flag(in, field);
                case "keys_as_of" -> keysAsOf = in.getLongValue();
                case "waited_ms" -> waitedMs = in.getLongValue();
                case "after" -> after = List.of(id(in));
                case "edits" -> edits = edits(in, peer, found -> refusal.compareAndSet(null, found));
                default ->
                    throw new MalformedException(
                            "unknown field '" + field
                                    + "'; the fields are 'id', 'reason', 'or_hold', 'more', 'keys_as_of', 'after', 'waited_ms' and 'edits'");
            }
        }

        if (in.getParsingContext().inRoot() && in.nextToken() != null) {
            throw new MalformedException("there is more after the transaction's closing brace");
        }
        if (!Boolean.FALSE.equals(more) && edits.stream().allMatch(Edit.Expect.class::isInstance)) {
            throw new MalformedException("a transaction needs 'edits', with at least one edit that is not an expect");
        }
        if (reason.codePointCount(0, reason.length()) > MAX_REASON_CHARS) {
            throw new MalformedException("'reason' may have up to " + MAX_REASON_CHARS + " characters");
        }
        if (orHold || more != null || keysAsOf != null || !after.isEmpty() || waitedMs != 0) {
            edits.add(new Edit.Terms(orHold, more, keysAsOf, after, waitedMs));
        }
        if (!reason.isBlank()) {
            edits.add(new Edit.Reason(reason));
        }
        return new CommitBody(id, edits, refusal.get());
    }

    /** The same as a person's request. Her ids are her own, so that she can neither get the answer to another's request nor use up its id. */
    CommitBody by(Rights rights) {
        for (Edit edit : edits) {
            if (edit instanceof Edit.Terms || (edit instanceof Edit.Expect expect && expect.recognisedBy() != null)) {
                throw new ForbiddenException(
                        "give 'or_hold', 'more', 'keys_as_of', 'after', 'waited_ms' or 'recognised_by'");
            }
            if (edit instanceof Edit.Expect expect) {
                rights.requireReadable(
                        expect.table(),
                        expect.cells() == null ? List.of() : expect.cells().keySet());
            }
        }
        return new CommitBody(
                id == null ? null : ID_SEPARATOR + rights.user() + ID_SEPARATOR + id,
                Stream.concat(edits.stream(), Stream.of(new Edit.Author(rights)))
                        .toList(),
                refusal);
    }

    private static String id(JsonParser in) throws IOException {
        String id = EditReader.text(in, "id");
        if (id.isEmpty() || id.codePointCount(0, id.length()) > MAX_ID_CHARS) {
            throw new MalformedException("'id' must have 1 to " + MAX_ID_CHARS + " characters");
        }
        // It is stored as UTF-8, in which all such halves would be the same.
        if (!UTF_8.newEncoder().canEncode(id)) {
            throw new MalformedException("'id' has half of a surrogate pair");
        }
        return id;
    }

    private static List<Edit> edits(JsonParser in, Peer peer, Consumer<ApiError> unlessRepeated) throws IOException {
        if (!in.hasToken(JsonToken.START_ARRAY)) {
            throw new MalformedException("'edits' must be an array");
        }
        List<Edit> edits = new ArrayList<>();
        int expects = 0;
        while (in.nextToken() != JsonToken.END_ARRAY) {
            try {
                edits.add(EditReader.read(in, peer, unlessRepeated));
            } catch (MalformedException e) {
                throw new MalformedException("edits[" + edits.size() + "]: " + e.getMessage());
            } catch (ValueException e) {
                throw new ValueException("edits[" + edits.size() + "]: " + e.getMessage());
            }
            expects += edits.getLast() instanceof Edit.Expect ? 1 : 0;
            if (Math.max(expects, edits.size() - expects) > MAX_EDITS) {
                throw ApiError.tooLarge("a transaction may have up to " + MAX_EDITS + " edits, and as many expects");
            }
        }
        return edits;
    }
}
