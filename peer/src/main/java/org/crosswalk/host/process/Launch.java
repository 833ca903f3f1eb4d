package org.crosswalk.host.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.host.definition.DefinitionException;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.model.network.Network;
import org.jspecify.annotations.Nullable;

/**
 * The definition with which some peers start. That is the one in force, so no restart makes a change. The folder's edits come into
 * force only if no peer has run yet, or if they only add peers, one of which is to start, and no other has to start again. Addresses
 * also do while no peer runs.
 *
 * @param sources the folder's files, if it takes those; null if it takes what is in force
 * @param warning what to say of edits that are not in force, or could not be checked; mostly empty
 * @param isRefused whether {@code apply} would not take those either
 */
public record Launch(@Nullable Sources sources, Network network, String warning, boolean isRefused) {
    /** Fails if the start will, so that it does not replace the definition in force first. */
    public interface Precondition {
        void require(Network inForce) throws IOException;
    }

    /** {@code wanted} gives the peers that are to run under a definition. A read-only folder prevents no start. */
    public static Launch of(Path folder, Function<Network, Collection<String>> wanted) throws IOException {
        return of(folder, wanted, _ -> {});
    }

    /** Only the secrets say whether a peer has run, so a caller that knows of data has to look whether they are missing. */
    public static Launch of(Path folder, Function<Network, Collection<String>> wanted, Precondition precondition)
            throws IOException {
        Applied applied = new Applied(folder);
        applied.restoreIfLost();
        String digest = applied.digest();
        Launch launch = choose(applied, wanted);
        if (launch.sources() == null || launch.sources().digest().equals(digest) || !Files.isWritable(folder)) {
            return launch;
        }
        return applied.exclusively(() -> {
            // Another command may have put something into force meanwhile.
            Launch current = applied.digest().equals(digest) ? launch : choose(applied, wanted);
            if (current.sources() == null) {
                return current;
            }
            if (!applied.digest().isEmpty()) {
                precondition.require(applied.network());
            }
            if (applied.hasAnyRun()) {
                requireOnlyNewPeers(new DefinitionChange(applied.network(), current.network()));
                applied.update(current.sources());
            } else {
                applied.begin(current.sources());
            }
            return current;
        });
    }

    private static Launch choose(Applied applied, Function<Network, Collection<String>> wanted) throws IOException {
        Path folder = applied.folder();
        if (!applied.digest().isEmpty() && Sources.areIn(folder, applied.digest())) {
            return new Launch(null, applied.network(), "", false);
        }
        if (applied.digest().isEmpty() || (!applied.hasAnyRun() && Files.isWritable(folder))) {
            return of(applied.proposed());
        }
        Sources inForce = applied.sources();
        Network before = inForce.read();

        boolean isAdding = false;
        try {
            Sources edited = applied.proposed();
            DefinitionChange change =
                    new DefinitionChange(applied.network(), edited.equals(inForce) ? before : edited.read());
            if (change.isNone()) {
                return new Launch(null, before, "", false);
            }
            // Clients go by the folder's addresses, and the old ones may be no use on this machine.
            boolean isHarmless = change.after().meansTheSameAs(change.before());
            if (isHarmless && Files.isWritable(folder) && !isAnyRunning(applied, before)) {
                return of(edited);
            }
            isAdding = isAdding(applied, change, wanted.apply(change.after()));
            applied.requireSafe(change);
            Removals.requireNone(change);
            Applied.requireNoneRenamed(change);
            List<String> unasked = new ArrayList<>();
            Misfits.requireNone(folder, change, unasked::add);
            applied.requireNoRegradeIsHeld(change, unasked::add);
            return isAdding
                    ? new Launch(edited, edited.read(), String.join(" ", unasked), false)
                    : new Launch(
                            null,
                            before,
                            folder + " has edits that are not in force; 'crosswalk apply' takes them up",
                            false);
        } catch (DefinitionException | IllegalArgumentException refusal) {
            if (isAdding) {
                throw refusal;
            }
            return new Launch(
                    null,
                    before,
                    "the peers run the definition that is in force, and not the edits in %s: %s"
                            .formatted(folder, refusal.getMessage()),
                    true);
        }
    }

    /** Nobody sees a preview here, so nothing may change between the peers that are there. */
    private static void requireOnlyNewPeers(DefinitionChange change) {
        List<String> others = change.besidesNewPeers();
        if (!others.isEmpty()) {
            throw new IllegalArgumentException(
                    ("nothing was changed, since the folder's edits do not only add %s. They also change %s."
                                    + " Run 'crosswalk apply', which says what they do, and then this command again")
                            .formatted(String.join(", ", change.peers().added()), String.join(", ", others)));
        }
    }

    private static boolean isAnyRunning(Applied applied, Network network) throws IOException {
        for (String peer : network.peers().keySet()) {
            if (applied.isRunning(peer)) {
                return true;
            }
        }
        return false;
    }

    private static boolean isAdding(Applied applied, DefinitionChange change, Collection<String> wanted)
            throws IOException {
        Network before = change.before();
        for (String peer : wanted) {
            if (before.peers().containsKey(peer)
                    && !applied.isRunning(peer)
                    && Credentials.of(applied.folder(), peer).hasRunBefore()) {
                return false;
            }
        }
        return wanted.stream().anyMatch(change.peers().added()::contains) && Files.isWritable(applied.folder());
    }

    private static Launch of(Sources sources) {
        return new Launch(sources, sources.read(), "", false);
    }

    /** Fails with a message for the user unless the peer belongs to this definition. */
    public String require(String peer) {
        if (!warning.isEmpty() && !network.peers().containsKey(peer)) {
            throw new IllegalArgumentException("there is no peer '%s' in force: %s".formatted(peer, warning));
        }
        return network.peer(peer).name();
    }
}
